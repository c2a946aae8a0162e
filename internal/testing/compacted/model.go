// Package compacted tells the checkers which records compaction may remove from a partition.
// It shares no code with the compaction itself.
package compacted

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// Model has every record that was ever appended to one partition. The zero value is an empty one.
type Model struct {
	records []record // by offset
	// offsetsByKey omits null keys.
	offsetsByKey map[string][]int64
	// StartOffset is that of the partition. The checks ignore earlier records.
	StartOffset int64
}

type record struct {
	recordbatchtest.Record
	appendedAt time.Time
	removedAt  time.Time // zero while it is retained
	// isHidden marks a marker, and a record of a transaction that has not committed. Neither is in offsetsByKey.
	isHidden bool
}

// Rules is what the settings permit at one moment.
type Rules struct {
	Now time.Time
	// EndOffset is the offset from which on no record may be removed, or supersede another.
	EndOffset               int64
	MinLag, DeleteRetention time.Duration
}

// GetEndOffset returns the offset of the next record.
func (m *Model) GetEndOffset() int64 { return int64(len(m.records)) }

// AddRecords appends records, which have their offsets.
func (m *Model) AddRecords(records []recordbatchtest.Record, now time.Time) {
	if m.offsetsByKey == nil {
		m.offsetsByKey = map[string][]int64{}
	}
	for _, added := range records {
		if added.Key != nil {
			m.offsetsByKey[string(added.Key)] = append(m.offsetsByKey[string(added.Key)], m.GetEndOffset())
		}
		m.records = append(m.records, record{Record: added, appendedAt: now})
	}
}

// AddTransactionalRecords is AddRecords for a marker, or for records that only CommitRecords makes visible.
func (m *Model) AddTransactionalRecords(records []recordbatchtest.Record, now time.Time) {
	for _, added := range records {
		m.records = append(m.records, record{Record: added, appendedAt: now, isHidden: true})
	}
}

// CommitRecords makes the transactional records from baseOffset to endOffset visible.
func (m *Model) CommitRecords(baseOffset, endOffset int64) {
	if m.offsetsByKey == nil {
		m.offsetsByKey = map[string][]int64{}
	}
	for offset := baseOffset; offset < endOffset; offset++ {
		committed := &m.records[offset]
		if committed.isHidden = false; committed.Key != nil {
			offsets := m.offsetsByKey[string(committed.Key)]
			index, _ := slices.BinarySearch(offsets, offset)
			m.offsetsByKey[string(committed.Key)] = slices.Insert(offsets, index, offset)
		}
	}
}

// CheckRewrite returns an error unless rules permit that actual is all that remains from baseOffset to
// endOffset. It records the removals, which no later call may undo.
func (m *Model) CheckRewrite(baseOffset, endOffset int64, actual []recordbatchtest.Record, rules Rules) error {
	actual = m.dropTrimmed(actual)
	for offset := max(baseOffset, m.StartOffset); offset < endOffset; offset++ {
		expected := &m.records[offset]
		switch {
		case len(actual) > 0 && actual[0].Offset == offset:
			if !expected.removedAt.IsZero() {
				return fmt.Errorf("the removed record at offset %d has returned", offset)
			}
			if !reflect.DeepEqual(expected.Record, actual[0]) {
				return fmt.Errorf("offset %d: expected %+v, actual %+v", offset, expected.Record, actual[0])
			}
			actual = actual[1:]
		case expected.removedAt.IsZero():
			if err := m.checkRemoval(expected, rules); err != nil {
				return fmt.Errorf("the record with key %q at offset %d was removed: %w", expected.Key, offset, err)
			}
			expected.removedAt = rules.Now
		}
	}
	if len(actual) > 0 {
		return fmt.Errorf("offset %d is out of order, or not between %d and %d", actual[0].Offset, baseOffset, endOffset)
	}
	return nil
}

func (m *Model) dropTrimmed(records []recordbatchtest.Record) []recordbatchtest.Record {
	for len(records) > 0 && records[0].Offset < m.StartOffset {
		records = records[1:]
	}
	return records
}

func (m *Model) checkRemoval(removed *record, rules Rules) error {
	isCleanable := func(r *record) bool { return r.Offset < rules.EndOffset && rules.Now.Sub(r.appendedAt) >= rules.MinLag }
	if removed.isHidden && isCleanable(removed) && removed.Offset < m.GetEndOffset()-1 { // rules.EndOffset is at most the last stable offset
		return nil
	}
	if removed.Key == nil || removed.isHidden || !isCleanable(removed) {
		return fmt.Errorf("it has no key, or the rules %+v protect it", rules)
	}
	offsets := m.offsetsByKey[string(removed.Key)]
	index, _ := slices.BinarySearch(offsets, removed.Offset)
	if index+1 < len(offsets) && isCleanable(&m.records[offsets[index+1]]) {
		return nil
	}
	if removed.Offset == m.GetEndOffset()-1 {
		return errors.New("it is the last record, by which clients detect the end")
	}
	if removed.Value != nil {
		return fmt.Errorf("no record before offset %d that has the age %v supersedes it", rules.EndOffset, rules.MinLag)
	}
	// A consumer that has read an earlier value has DeleteRetention to reach the tombstone.
	neededUntil := removed.appendedAt
	for _, offset := range offsets[:index] {
		switch earlier := &m.records[offset]; {
		case earlier.removedAt.IsZero() && offset >= m.StartOffset:
			return fmt.Errorf("its key returns with the record at offset %d", offset)
		case earlier.removedAt.After(neededUntil):
			neededUntil = earlier.removedAt
		}
	}
	if age := rules.Now.Sub(neededUntil); age < rules.DeleteRetention {
		return fmt.Errorf("it has been the first record of its key for %v, expected %v", age, rules.DeleteRetention)
	}
	return nil
}

// CheckTable returns an error unless actual, all records that the partition serves, has the same latest
// value for each key as the records that were appended from the start offset on.
func (m *Model) CheckTable(actual []recordbatchtest.Record) error {
	var appended []recordbatchtest.Record
	for _, original := range m.records[m.StartOffset:] {
		appended = append(appended, original.Record)
	}
	isHidden := func(r recordbatchtest.Record) bool {
		return r.Offset < m.GetEndOffset() && m.records[r.Offset].isHidden
	}
	appended, actual = slices.DeleteFunc(appended, isHidden), slices.DeleteFunc(slices.Clone(actual), isHidden)
	if expected, actual := BuildTable(appended), BuildTable(m.dropTrimmed(actual)); !maps.EqualFunc(expected, actual, bytes.Equal) {
		return fmt.Errorf("expected the table %q, actual %q", expected, actual)
	}
	return nil
}

// BuildTable returns the latest value of each key of records, unless that is a tombstone.
func BuildTable(records []recordbatchtest.Record) map[string][]byte {
	table := map[string][]byte{}
	for _, next := range records {
		switch {
		case next.Key == nil:
		case next.Value == nil:
			delete(table, string(next.Key))
		default:
			table[string(next.Key)] = next.Value
		}
	}
	return table
}

// FindRemovable returns an error while a retained record is superseded, or a tombstone that another record follows.
func (m *Model) FindRemovable() error {
	for _, retained := range m.records[m.StartOffset:] {
		if retained.isHidden && retained.removedAt.IsZero() && retained.Offset < m.GetEndOffset()-1 {
			return fmt.Errorf("the record at offset %d is aborted or a marker", retained.Offset)
		}
		if offsets := m.offsetsByKey[string(retained.Key)]; !retained.isHidden && retained.removedAt.IsZero() && retained.Key != nil &&
			(retained.Value == nil && retained.Offset < m.GetEndOffset()-1 || offsets[len(offsets)-1] != retained.Offset) {
			return fmt.Errorf("the record with key %q at offset %d is superseded or a tombstone", retained.Key, retained.Offset)
		}
	}
	return nil
}
