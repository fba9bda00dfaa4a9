"""Client of the Nuhaven broadcast network.

`Client` publishes and reads at one node. `Subscription` follows the deliveries of any of several nodes.
"""

from .client import Client, State
from .documents import Delivery, DeliveryReceipts, Filter, Gap, Priority, Receipt, Record, Status, Update
from .errors import Error, NodeError, PublishError, VerificationError
from .subscription import Subscription

__all__ = [
    "Client",
    "Delivery",
    "DeliveryReceipts",
    "Error",
    "Filter",
    "Gap",
    "NodeError",
    "Priority",
    "PublishError",
    "Receipt",
    "Record",
    "State",
    "Status",
    "Subscription",
    "Update",
    "VerificationError",
]
