package catchup

// bufferPool keeps up to maxCount unused buffers of sizeBytes each.
type bufferPool struct {
	sizeBytes int64
	maxCount  int
	buffers   [][]byte
}

// takeBuffer returns nil if no unused buffer has sizeBytes.
func (p *bufferPool) takeBuffer(sizeBytes int64) []byte {
	lastIndex := len(p.buffers) - 1
	if lastIndex < 0 || sizeBytes != p.sizeBytes {
		return nil
	}
	buffer := p.buffers[lastIndex]
	p.buffers[lastIndex], p.buffers = nil, p.buffers[:lastIndex]
	return buffer
}

func (p *bufferPool) recycleBuffer(buffer []byte) {
	if int64(len(buffer)) == p.sizeBytes && len(p.buffers) < p.maxCount {
		p.buffers = append(p.buffers, buffer)
	}
}

func (p *bufferPool) clear() { p.buffers = nil }
