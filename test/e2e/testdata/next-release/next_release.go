package main

import "github.com/churnlog/churnlog/internal/base/version"

func init() { version.Supported.Max++ }
