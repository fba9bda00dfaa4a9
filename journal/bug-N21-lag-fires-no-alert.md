# N21: lag without a backlog fired no alert

**Found by** a tester of the node's guards (model-labelled), with Prometheus.

**Cause.** `NuhavenBehind` required a backlog, of which a node behind a congested link does not know.

**Fix.** The lag alone fires it.

**Test.** `lag_alert_does_not_need_a_backlog` checks the rule's text. The project's tests do not run Prometheus.

**Cost.** It also fires beside the alerts for a node that is cut off or recovering.
