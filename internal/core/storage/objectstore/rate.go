package objectstore

import "context"

type rateKey struct{}

// WithRate asks that the body of each request with the result be transferred at bytesPerSecond. The
// core cannot sleep within a request, so that is left to a Backend, which may ignore it. 0 is unlimited.
func WithRate(ctx context.Context, bytesPerSecond float64) context.Context {
	return context.WithValue(ctx, rateKey{}, bytesPerSecond)
}

// GetRate returns the value of WithRate, or 0.
func GetRate(ctx context.Context) (bytesPerSecond float64) {
	bytesPerSecond, _ = ctx.Value(rateKey{}).(float64)
	return bytesPerSecond
}
