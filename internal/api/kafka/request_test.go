package kafka

import (
	"encoding/binary"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
)

// clientIDIndex is where the client ID starts in a request without its size prefix.
const clientIDIndex = 8

func encodeMessage(request kmsg.Request) []byte {
	return encodeRequest(request, 0)[wire.SizePrefixBytes:]
}

func addSizePrefix(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...)
}

// populateFields gives every string a value, every array two elements, and every struct a tag.
func populateFields(value reflect.Value) {
	switch value.Kind() {
	case reflect.String:
		value.SetString("events")
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		populateFields(value.Elem())
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		populateFields(value.Index(0))
		populateFields(value.Index(1))
	case reflect.Struct:
		if tags, ok := reflect.TypeAssert[*kmsg.Tags](value.Addr()); ok {
			tags.Set(100, []byte("tag"))
			return
		}
		for _, field := range value.Fields() {
			populateFields(field)
		}
	default:
	}
}

// listPopulatedRequests returns a request of every advertised API and version.
func listPopulatedRequests() []kmsg.Request {
	var requests []kmsg.Request
	for _, api := range listAPIs() {
		for _, version := range listVersions(api.key) {
			request := api.key.Request()
			populateFields(reflect.ValueOf(request).Elem())
			request.SetVersion(version)
			requests = append(requests, request)
		}
	}
	return requests
}

func TestLayoutsMatchCodecInEveryVersion(t *testing.T) {
	for _, request := range listPopulatedRequests() {
		layout, err := wire.ScanLayout(request, encodeMessage(request)[clientIDIndex:])
		require.NoError(t, err, "%T version %d", request, request.GetVersion())
		require.Zero(t, layout.TrailingBytes, "%T version %d", request, request.GetVersion())
		require.Equal(t, string(request.AppendTo(nil)), string(layout.Body))
	}
}

func TestAPIVersionsNegotiatesUnknownVersion(t *testing.T) {
	client := newHarness(t, Config{}).connect()
	client.sendRequest(&kmsg.ApiVersionsRequest{Version: 5})
	response := client.receiveResponse(&kmsg.ApiVersionsRequest{Version: 0}).(*kmsg.ApiVersionsResponse)
	requireCode(t, kerr.UnsupportedVersion, response.ErrorCode)
	require.Equal(t, []kmsg.ApiVersionsResponseApiKey{{ApiKey: 18, MaxVersion: 4}}, response.ApiKeys)

	for _, version := range listVersions(kmsg.ApiVersions) {
		response := client.callAPI(&kmsg.ApiVersionsRequest{Version: version}).(*kmsg.ApiVersionsResponse)
		requireCode(t, nil, response.ErrorCode)
		require.Len(t, response.ApiKeys, len(listAPIs()))
	}
}

func measureAllocatedBytes(task func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	task()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestMalformedRequestClosesOnlyItsConnection(t *testing.T) {
	h := newHarness(t, Config{})
	h.createTopic("events", 1)
	other, valid := h.connect(), newProduceRequest("events", newSizedBatch(1))
	empty := encodeMessage(&kmsg.ProduceRequest{Version: 3})
	beforeTopics := slices.Clip(empty[:len(empty)-4])
	manyTags := &kmsg.MetadataRequest{Version: 12}
	for tag := range uint32(wire.MaxElementCount + 1) {
		manyTags.UnknownTags.Set(tag, nil)
	}
	frames := map[string][]byte{
		"empty":           addSizePrefix(nil),
		"negative size":   {0xff, 0xff, 0xff, 0xff},
		"oversized":       binary.BigEndian.AppendUint32(nil, maxRequestBytes+1),
		"HTTP":            []byte("GET / HTTP/1.1\r\n\r\n"),
		"unknown API":     encodeRequest(kmsg.NewPtrWriteTxnMarkersRequest(), 0),
		"old version":     encodeRequest(&kmsg.FetchRequest{Version: 3}, 0),
		"new version":     encodeRequest(&kmsg.ProduceRequest{Version: 13}, 0),
		"truncated":       addSizePrefix(encodeMessage(valid)[:40]),
		"declared length": addSizePrefix(kbin.AppendInt32(beforeTopics, 1<<31-1)),
		"many topics":     encodeRequest(&kmsg.ProduceRequest{Version: 9, Topics: make([]kmsg.ProduceRequestTopic, 300_000)}, 0),
		"many tags":       encodeRequest(manyTags, 0),
	}
	for name, frame := range frames {
		allocatedBytes := measureAllocatedBytes(func() {
			client := h.connect()
			client.sendRequest(valid)
			client.sendBytes(frame)
			requireCode(t, nil, client.receiveProduceResults(valid)[0].ErrorCode, name)
			client.requireClosed()
		})
		require.Less(t, allocatedBytes, 3<<20, name)
	}
	require.EqualValues(t, len(frames), h.server.GetStats().MalformedRequestCount)
	require.EqualValues(t, len(frames), other.produceBatch("events", newSizedBatch(1)).BaseOffset)
}
