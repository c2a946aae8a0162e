# not-ready-alert-never-fires (open)

An independent tester (a model) found it. On a secured cluster, `ChurnlogNodeNotReady` does not fire for a node that cannot join. Check the targets page of Prometheus after adding nodes.

A node without a view knows no user, so it refuses `/metrics`. No fix has been tried yet. It has no test yet.
