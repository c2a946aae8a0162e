package kafka

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

// correctBatchChecksums returns a copy of message in which whatever has the magic and the
// length of a record batch also has its checksum.
func correctBatchChecksums(message []byte) []byte {
	const magicPosition, magic = 16, 2
	message = bytes.Clone(message)
	for start := len(message) - recordbatch.HeaderBytes; start >= 0; start-- {
		batch := recordbatch.Header(message[start:])
		if size := batch.GetSizeBytes(); batch[magicPosition] == magic && size >= recordbatch.HeaderBytes && size <= len(batch) {
			batch.SetChecksum(recordbatch.ComputeChecksum(batch[:size]))
		}
	}
	return message
}

// FuzzRequest checks that any request ends in a response or a disconnect, and that its
// connection releases all memory.
func FuzzRequest(f *testing.F) {
	h := newHarness(f, Config{})
	topic := h.createTopic("events", 2)
	// Without a controller, no input can change the topics that later inputs see.
	h.cluster.updateState(func(state *clusterState) { state.controllerErr = os.ErrInvalid })
	for _, request := range append(listPopulatedRequests(), newProduceRequest("events", newSizedBatch(10)), newFetchRequest(topic, 0, 0)) {
		f.Add(encodeMessage(request))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		dialed, err := net.Dial("tcp", h.address)
		require.NoError(t, err)
		socket := dialed.(*net.TCPConn)
		defer socket.Close()
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		_, err = socket.Write(addSizePrefix(correctBatchChecksums(message)))
		require.NoError(t, err)
		require.NoError(t, socket.CloseWrite())

		response, err := io.ReadAll(socket)
		require.NoError(t, err)
		if len(response) > 0 {
			require.Equal(t, addSizePrefix(response[wire.SizePrefixBytes:]), response)
		}
		require.Eventually(t, func() bool {
			stats := h.server.GetStats()
			return stats.RequestMemoryBytes+stats.ResponseMemoryBytes == 0
		}, testTimeout, time.Millisecond)
	})
}

// countElements returns the number of array elements and unknown tags in a decoded request.
func countElements(value reflect.Value) (elementCount int) {
	switch value.Kind() {
	case reflect.Pointer:
		return countElements(value.Elem())
	case reflect.Slice:
		if value.Type() == reflect.TypeFor[[]byte]() {
			return 0
		}
		for _, element := range value.Seq2() {
			elementCount += 1 + countElements(element)
		}
	case reflect.Struct:
		if tags, ok := reflect.TypeAssert[*kmsg.Tags](value.Addr()); ok {
			return tags.Len()
		}
		for _, field := range value.Fields() {
			elementCount += countElements(field)
		}
	default:
	}
	return elementCount
}

// FuzzLayout checks that each scanner counts all elements that kmsg allocates, also
// before kmsg fails. An uncounted element would escape the memory budget.
func FuzzLayout(f *testing.F) {
	server, samples := &Server{apis: listAPIs()}, listPopulatedRequests()
	for index, sample := range samples {
		f.Add(uint(index), encodeMessage(sample)[clientIDIndex:])
	}
	f.Fuzz(func(t *testing.T, sampleIndex uint, message []byte) {
		sample := samples[sampleIndex%uint(len(samples))]
		api := server.findAPI(kmsg.Key(sample.Key()))
		request := api.key.Request()
		request.SetVersion(sample.GetVersion())
		if layout, err := wire.ScanLayout(request, message); err == nil {
			err = request.ReadFrom(layout.Body)
			require.LessOrEqual(t, countElements(reflect.ValueOf(request)), layout.ElementCount, "%#v, error %v", request, err)
		}
	})
}

// FuzzLogin checks that a Produce request is not started after any three frames without a password.
func FuzzLogin(f *testing.F) {
	h := newSecuredHarness(f, Config{})
	for mechanism, token := range map[string][]byte{"PLAIN": []byte("\x00admin\x00wrong"), "SCRAM-SHA-256": []byte("n,,n=admin,r=nonce")} {
		f.Add(encodeMessage(&kmsg.SASLHandshakeRequest{Mechanism: mechanism}), token, []byte("c=biws,r=nonce,p=AAAA"))
		f.Add(encodeMessage(&kmsg.ApiVersionsRequest{Version: 3}),
			encodeMessage(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: mechanism}),
			encodeMessage(&kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: token}))
	}
	produceFrame := encodeRequest(newProduceRequest("events", newSizedBatch(10)), 0)
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		socket, err := h.credentials.DialTLS(t.Context(), "tcp", h.address)
		require.NoError(t, err)
		defer socket.Close()
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		_, err = socket.Write(slices.Concat(addSizePrefix(first), addSizePrefix(second), addSizePrefix(third), produceFrame))
		if err == nil {
			_, err = io.ReadAll(socket)
		}
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "expected the server to close or reset the connection")
		require.Zero(t, h.server.findAPI(kmsg.Produce).requestCount.Load())
	})
}

// FuzzTopicSetting checks that a client can submit the settings that DescribeConfigs
// shows after any accepted change, and that this changes nothing.
func FuzzTopicSetting(f *testing.F) {
	initial := metadata.TopicSettings{ReplicaCount: 3, RetentionTime: time.Hour, MaxBatchBytes: metadata.DefaultMaxBatchBytes}
	for _, setting := range topicSettings {
		for _, value := range []string{setting.getValue(initial), "9223372036854"} {
			f.Add(setting.name, value, int8(kmsg.IncrementalAlterConfigOpSet))
		}
	}
	view := &metadata.View{}
	view.ClusterVersion = version.Supported.Max
	f.Fuzz(func(t *testing.T, name, value string, operation int8) {
		var alteration, repetition metadata.AlterTopic
		if parseChanges(view, &alteration, initial, []settingChange{{name: name, value: &value, operation: kmsg.IncrementalAlterConfigOp(operation)}}) != nil {
			return
		}
		expected := alteration.MergeSettings(initial)
		var described []settingChange
		for _, setting := range topicSettings {
			described = append(described, settingChange{name: setting.name, value: new(setting.getValue(expected))})
		}
		require.NoError(t, parseChanges(view, &repetition, expected, described))
		actual := repetition.MergeSettings(expected)
		for index, setting := range topicSettings {
			require.Equal(t, *described[index].value, setting.getValue(actual), setting.name)
		}
		// These two store a submitted default as an override.
		expected.MinQuorumSize = cmp.Or(expected.MinQuorumSize, actual.MinQuorumSize)
		expected.SegmentMillis = cmp.Or(expected.SegmentMillis, actual.SegmentMillis)
		require.Equal(t, expected, actual)
	})
}
