//go:build linux

package main

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
)

// replica is what a store is expected to hold for one partition.
type replica struct {
	partition int
	sizeBytes int64
	checksum  uint32
}

// measureReplicas fills a store, then reads, copies and deletes its median and its largest partition.
func measureReplicas(settings options, candidate layout, seed uint64, results *table) {
	config := createStoreDirectory(settings, 0)
	defer deleteStores(settings)
	opened := candidate.open(config)
	defer opened.close()
	source, ok := opened.(replicaStore)
	if !ok {
		return
	}
	replicas := fillStore(source, newWorkload(seed, 0), settings.storedBytes)
	results.addRun("median, "+candidate.name, measureReplica(source, config.directory, replicas[partitionCount/2]))
	results.addRun("hot, "+candidate.name, measureReplica(source, config.directory, replicas[partitionCount-1]))
}

// fillStore returns the replicas in ascending order of size.
func fillStore(destination store, source *workload, sizeBytes int64) []replica {
	replicas := make([]replica, partitionCount)
	for partition := range replicas {
		replicas[partition].partition = partition
	}
	for range sizeBytes / (maxCommitRecords * recordBytes) {
		records := source.takeBatch(maxCommitRecords)
		destination.commit(records)
		for index, partition := range records.partitions {
			current := &replicas[partition]
			current.sizeBytes += recordBytes
			current.checksum = crc32.Update(current.checksum, crc32.IEEETable, records.getRecord(index))
		}
	}
	destination.finishWrites()
	slices.SortFunc(replicas, func(left, right replica) int { return cmp.Compare(left.sizeBytes, right.sizeBytes) })
	return replicas
}

func measureReplica(source replicaStore, directory string, expected replica) []measurement {
	measureCold := func(operation func()) cost {
		evictDirectory(directory)
		return measureCost(operation)
	}
	reading := measureCold(func() { verifyReplica(source, expected) })
	copying := measureCold(func() { copyReplica(source, expected.partition, filepath.Dir(directory)) })
	allocatedBytes := countAllocatedBytes(directory)
	deleting := measureCold(func() { source.deletePartition(expected.partition) })
	return []measurement{
		{"size MiB", float64(expected.sizeBytes) / (1 << 20)},
		{"read ms", reading.elapsed.Seconds() * 1000},
		{"disk bytes per byte read", float64(reading.diskReadBytes) / float64(expected.sizeBytes)},
		{"copy MiB/s", float64(expected.sizeBytes) / (1 << 20) / copying.elapsed.Seconds()},
		{"delete ms", deleting.elapsed.Seconds() * 1000},
		{"freed MiB", float64(allocatedBytes-countAllocatedBytes(directory)) / (1 << 20)},
	}
}

func verifyReplica(source replicaStore, expected replica) {
	actual := crc32.NewIEEE()
	source.readPartition(expected.partition, actual)
	if actual.Sum32() != expected.checksum {
		panic(fmt.Sprintf("partition %d: expected checksum %08x, actual %08x", expected.partition, expected.checksum, actual.Sum32()))
	}
}

// copyReplica writes to a plain file, since the receiver writes sequentially in every layout.
func copyReplica(source replicaStore, partition int, outputDirectory string) {
	file := mustGet(os.CreateTemp(outputDirectory, "copy"))
	defer file.Close()
	source.readPartition(partition, writebackWriter{file})
	syncData(file)
}

// writebackWriter starts the writeback of each write.
type writebackWriter struct{ file *os.File }

func (w writebackWriter) Write(data []byte) (int, error) {
	defer startWriteback(w.file, 0, 0)
	return w.file.Write(data)
}
