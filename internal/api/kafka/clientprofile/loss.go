package clientprofile

// DescribeLossRisk returns how a producer that sends request, with batches for partitionCount partitions,
// can lose records that it reports as sent, or "". No server can prevent either case.
func (p *Profile) DescribeLossRisk(request Produce, partitionCount int) string {
	switch {
	case request.Acks == 0:
		return "it requests no acknowledgement, as a kafka-go Writer does by default; set acks=all, or RequiredAcks: RequireAll"
	case partitionCount > 1 && p.SelectProducePolicy(request).MayOmitRetry:
		return "it may be kafkajs, which omits a retry if one send has several partitions; use one partition per send"
	default:
		return ""
	}
}
