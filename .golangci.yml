version: "2"

run:
  tests: true
  build-tags:
    - clients
    - s3
    - strace
    - upgrade
    - volumes
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - exhaustive
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - modernize
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    # Imports point down the layers of docs/architecture.md.
    depguard:
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/, desc: a higher layer }
          allow:
            - github.com/churnlog/churnlog/internal/base/
        raft:
          files: ["**/internal/core/{raft,statemachine}/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/, desc: a higher layer }
          allow:
            - github.com/churnlog/churnlog/internal/base/
        storage:
          files: ["**/internal/core/storage/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/, desc: a higher layer }
          allow:
            - github.com/churnlog/churnlog/internal/base/
            - github.com/churnlog/churnlog/internal/core/raft
            - github.com/churnlog/churnlog/internal/core/statemachine
            - github.com/churnlog/churnlog/internal/core/storage
        peer:
          files: ["**/internal/core/peer/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/, desc: a higher layer }
          allow:
            - github.com/churnlog/churnlog/internal/base/
            - github.com/churnlog/churnlog/internal/core/peer/
            - github.com/churnlog/churnlog/internal/core/raft
        data:
          files: ["**/internal/core/data/**", "!$test"]
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/core/control/, desc: a higher layer }
            - { pkg: github.com/churnlog/churnlog/internal/core/service/, desc: a higher layer }
        control:
          files: ["**/internal/core/control/**", "!$test"]
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/core/service/, desc: a higher layer }
        core:
          files: ["**/internal/core/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/, desc: a higher layer }
          allow:
            - github.com/churnlog/churnlog/internal/base/
            - github.com/churnlog/churnlog/internal/core
        platform:
          files: ["**/internal/platform/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/, desc: a higher layer }
          allow:
            - github.com/churnlog/churnlog/internal/base/
            - github.com/churnlog/churnlog/internal/core/peer/network
            - github.com/churnlog/churnlog/internal/core/storage/objectstore
            - github.com/churnlog/churnlog/internal/core/storage/vfs
            - github.com/churnlog/churnlog/internal/platform/
        api:
          files: ["**/internal/api/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/, desc: a higher layer }
          allow:
            - github.com/churnlog/churnlog/internal/api/
            - github.com/churnlog/churnlog/internal/base/
            - github.com/churnlog/churnlog/internal/core
            - github.com/churnlog/churnlog/internal/platform/
        node:
          files: ["**/internal/node/*", "!$test"]
          list-mode: lax
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/, desc: a higher layer }
          allow:
            - github.com/churnlog/churnlog/internal/api/
            - github.com/churnlog/churnlog/internal/base/
            - github.com/churnlog/churnlog/internal/core
            - github.com/churnlog/churnlog/internal/platform/
        binary:
          files: ["**/internal/{cli,tool}/**", "!$test"]
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/testing/, desc: a higher layer }
        deterministic:
          # The simulated file system and network, vfs.IsNoSpace and network.IsRefused use the operating system's error values.
          files: ["**/internal/{base,core}/**", "!$test", "!**/{network,vfs}test/*", "!**/{network,vfs}/errors.go"]
          list-mode: lax
          allow:
            - net/url # only parses text
          deny:
            - { pkg: crypto/rand, desc: it belongs in internal/platform }
            - { pkg: github.com/prometheus/procfs, desc: it belongs in internal/platform }
            - { pkg: golang.org/x/sys, desc: it belongs in internal/platform }
            - { pkg: net, desc: it belongs in internal/platform }
            - { pkg: os, desc: it belongs in internal/platform }
            - { pkg: syscall, desc: it belongs in internal/platform }
    forbidigo:
      forbid:
        - pattern: ^time\.(After|AfterFunc|NewTicker|NewTimer|Now|Since|Sleep|Tick|Until)$
          msg: deterministic packages get the time from a sched.Queue
        - pattern: ^rand\.(Float|Int|N$|Perm|Read|Shuffle|Uint)
          msg: deterministic packages get a *rand.Rand
    exhaustive:
      default-signifies-exhaustive: true
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    rules:
      - linters: [forbidigo]
        path-except: internal/core/
      - linters: [forbidigo]
        path: _test\.go$

formatters:
  enable:
    - gofumpt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/churnlog/churnlog
