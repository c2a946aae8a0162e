package main

import "github.com/churnlog/churnlog/internal/version"

func init() { version.Supported.Max++ }
