# dashboard-selects-other-groups (open)

It was reported without a reproduction script. A click on a consumer group also shows groups with a matching topic or name prefix, and groups beyond 100 are not measured. Use the `consumer-group` command.

The link sets a text filter over all columns, and groups with members are measured first. No fix has been tried yet. It has no test yet.
