package objectstore

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// The keys of a store:
//
//	store-id
//	CLUSTER_ID/topics/TOPIC_ID/PARTITION/END_OFFSET-BASE_OFFSET-DIGEST.segment
//	CLUSTER_ID/topics/TOPIC_ID/PARTITION/END_OFFSET-BASE_OFFSET-DIGEST.index
//	CLUSTER_ID/marks/DEADLINE_UNIX_MILLIS
//	CLUSTER_ID/owners/TOKEN
//	CLUSTER_ID/probes/NODE_ID
//
// Offsets and times have 20 decimal digits, so their keys sort by value. Tokens and digests are hexadecimal.
const (
	storeIDKey    = "store-id"
	segmentSuffix = ".segment"
	indexSuffix   = ".index"
)

// Digest is the first 128 bits of an object's SHA-256.
type Digest = [16]byte

// PartitionID names a partition. Unlike a GroupID, it is never reused by a copy of the cluster.
type PartitionID struct {
	TopicID identity.Token `cbor:"1,keyasint"`
	Index   int32          `cbor:"2,keyasint"`
}

// SegmentKey is the parsed key of an uploaded segment or index object. It determines the bytes of
// its object, so an upload that is repeated or late changes nothing.
type SegmentKey struct {
	// ClusterID is that of the uploader. A fork has segments of its ancestors.
	ClusterID             identity.ClusterID
	Partition             PartitionID
	BaseOffset, EndOffset int64
	Digest                Digest
	// IsIndex marks an object that lists the segments of its range.
	IsIndex bool
}

// String returns the key.
func (k SegmentKey) String() string {
	suffix := segmentSuffix
	if k.IsIndex {
		suffix = indexSuffix
	}
	return fmt.Sprintf("%s%020d-%020d-%x%s", FormatPartitionPrefix(k.ClusterID, k.Partition), k.EndOffset, k.BaseOffset, k.Digest, suffix)
}

// ParseSegmentKey is the inverse of SegmentKey.String, and reports false for every other key.
func ParseSegmentKey(key string) (parsed SegmentKey, isSegment bool) {
	stem, isIndex := strings.CutSuffix(strings.TrimSuffix(key, segmentSuffix), indexSuffix)
	fields := strings.FieldsFunc(stem, func(c rune) bool { return c == '/' || c == '-' })
	if len(fields) != 7 {
		return SegmentKey{}, false
	}
	// A malformed field fails the final comparison.
	index, _ := strconv.ParseInt(fields[3], 10, 32)
	parsed.ClusterID, parsed.Digest, parsed.IsIndex = parseHex(fields[0]), parseHex(fields[6]), isIndex
	parsed.Partition = PartitionID{TopicID: parseHex(fields[2]), Index: int32(index)}
	parsed.EndOffset, _ = strconv.ParseInt(fields[4], 10, 64)
	parsed.BaseOffset, _ = strconv.ParseInt(fields[5], 10, 64)
	return parsed, parsed.String() == key
}

func parseHex(text string) (value [16]byte) {
	decoded, _ := hex.DecodeString(text)
	copy(value[:], decoded)
	return value
}

// FormatTopicsPrefix returns the prefix of all segments that a cluster has uploaded.
func FormatTopicsPrefix(clusterID identity.ClusterID) string { return clusterID.String() + "/topics/" }

// FormatPartitionPrefix returns the prefix of the segments of one partition that a cluster has uploaded.
func FormatPartitionPrefix(clusterID identity.ClusterID, partition PartitionID) string {
	return fmt.Sprintf("%s%x/%d/", FormatTopicsPrefix(clusterID), partition.TopicID[:], partition.Index)
}

// FormatMarksPrefix returns the prefix of a cluster's deletion marks.
func FormatMarksPrefix(clusterID identity.ClusterID) string { return clusterID.String() + "/marks/" }

// FormatOwnersPrefix returns the prefix of a cluster's owner tokens.
func FormatOwnersPrefix(clusterID identity.ClusterID) string { return clusterID.String() + "/owners/" }

// FormatProbesPrefix returns the prefix of the objects with which a cluster's nodes briefly test their permissions.
func FormatProbesPrefix(clusterID identity.ClusterID) string { return clusterID.String() + "/probes/" }
