package node

import "github.com/churnlog/churnlog/internal/core/service/transaction"

func (l *sampleList) addTransactions(stats transaction.Stats) {
	*l = append(*l,
		newGauge("transactional_ids", stats.IDCount, "Transactional IDs in the shards that this node leads."),
		newGauge("open_transactions", stats.ActiveCount, "Transactions of those IDs that some partition or group may not have ended."),
		newGauge("oldest_transaction_age_seconds", stats.MaxAge.Seconds(), "Age of the oldest of them. Consumers with read_committed can wait that long."),
		newCounter("committed_transactions_total", stats.CommittedCount, "Transactions with participants whose commit this node has completed."),
		newCounter("aborted_transactions_total", stats.AbortedCount, "Transactions with participants whose abort this node has completed."),
		newCounter("timed_out_transactions_total", stats.TimedOutCount, "Transactions that this node has aborted after their timeout."),
	)
}
