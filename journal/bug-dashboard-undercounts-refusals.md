# dashboard-undercounts-refusals (open)

It was reported without a reproduction script. With full disks and no controller, the dashboard counts too few partitions that refuse appends. Check `churnlog_disk_level`.

`EstimateStatus` reads only local replicas. No fix has been tried yet. It has no test yet.
