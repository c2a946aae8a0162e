package zoneread

func (r *Reader) AttachReplica(read *Read) (isBehind bool) { return r.attachReplica(read) }
