"""The exceptions of this package. An argument that is invalid without asking a node raises ValueError."""

from .documents import Receipt, Update


class Error(Exception):
    """The base class."""


class VerificationError(Error):
    """A node has sent a record that its sender has not signed, or a roster that the authorities have not."""


class NodeError(Error):
    """A node has refused a request, or has not answered it."""

    def __init__(self, message: str, code: str | None = None, is_transient: bool = False) -> None:
        super().__init__(message)
        self.code = code
        """The code of the node's problem document, such as "invalid_token", or "pending" for an unsaved update."""
        self.is_transient = is_transient
        """Whether the same request may succeed later without an operator's action."""


class PublishError(NodeError):
    """An update has no receipt. The updates before it are published, and no later one has passed it."""

    receipts: list[Receipt]
    """Those of the updates before it."""
    remaining: list[Update]
    """It and the later updates, with the keys and times that let `publish_batch` continue without a duplicate."""
    is_outcome_unknown: bool
    """Whether some of `remaining` may be published already."""
