package objectstore_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

func TestParseAddress(t *testing.T) {
	for location, expected := range map[objectstore.Location]objectstore.Address{
		{URL: "file:///mnt/shared/"}:                               {Scheme: "file", Path: "/mnt/shared"},
		{URL: "file:///mnt/a%20b"}:                                 {Scheme: "file", Path: "/mnt/a b"},
		{URL: "s3://logs", Region: "r"}:                            {Scheme: "s3", Bucket: "logs"},
		{URL: "S3://logs/", Region: "r"}:                           {Scheme: "s3", Bucket: "logs"},
		{URL: "s3://logs/a//b", Region: "r", Endpoint: "http://h"}: {Scheme: "s3", Bucket: "logs", Path: "a/b/"},
	} {
		actual, err := location.ParseAddress()
		require.NoError(t, err, "%+v", location)
		require.Equal(t, expected, actual)
	}
}

func TestValidateNamesTheCause(t *testing.T) {
	for location, expected := range map[objectstore.Location]string{
		{}:                              "expected the URL",
		{URL: "/mnt/shared"}:            "expected the URL",
		{URL: "file://mnt/shared"}:      "expected the URL",
		{URL: "s3://host:9000/logs"}:    "expected the URL",
		{URL: "s3://logs"}:              "needs a region",
		{URL: "s3://user:secret@logs"}:  "must not contain credentials",
		{URL: "file:///a", Region: "r"}: "only to s3://",
		{URL: strings.Repeat("a", 513)}: "512 bytes",

		{URL: "s3://logs", Region: "r", Endpoint: "host:9000"}:               "expected the endpoint",
		{URL: "s3://logs", Region: "r", Endpoint: "http://host/logs"}:        "expected the endpoint",
		{URL: "s3://logs", Region: "r", Endpoint: "http://user:secret@host"}: "must not contain credentials",
	} {
		err := location.Validate()
		require.ErrorIs(t, err, errcode.ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
	}
}
