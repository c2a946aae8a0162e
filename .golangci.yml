version: "2"

run:
  tests: true
  build-tags:
    - clients
    - upgrade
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
        consensus:
          files: ["**/internal/core/raft/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/churnlog/churnlog/internal/base/codec
            - github.com/churnlog/churnlog/internal/base/identity
            - github.com/churnlog/churnlog/internal/base/sched
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/, desc: raft performs no I/O }
        replication:
          files:
            - "**/internal/{catchup,health,clustertime,network,partition,repair,replica,storage,transport}/**"
            - "!$test"
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/core/control/metadata, desc: a higher layer }
            - { pkg: github.com/churnlog/churnlog/internal/core/control/placement, desc: a higher layer }
            - { pkg: github.com/churnlog/churnlog/internal/core/control/controller, desc: a higher layer }
            - { pkg: github.com/churnlog/churnlog/internal/core/control/cluster, desc: a higher layer }
            - { pkg: github.com/churnlog/churnlog/internal/core/service/coordinator, desc: a higher layer }
            - { pkg: github.com/churnlog/churnlog/internal/core/service/forward, desc: a higher layer }
            - { pkg: github.com/churnlog/churnlog/internal/core/control/lineage, desc: a higher layer }
            - { pkg: github.com/churnlog/churnlog/internal/core/control/recovery, desc: a higher layer }
            - { pkg: github.com/churnlog/churnlog/internal/core/service/verify, desc: a higher layer }
        core:
          files:
            - "**/internal/{catchup,cluster,clustertime,controller,coordinator,core,fence,forward,health,lineage,metadata,network,partition,placement,recovery,repair,replica,storage,telemetry,transport,verify}/**"
            - "!$test"
          deny:
            - { pkg: github.com/churnlog/churnlog/internal/api/admin, desc: a higher layer }
            - { pkg: github.com/churnlog/churnlog/internal/api/dashboard, desc: a higher layer }
            - { pkg: github.com/churnlog/churnlog/internal/api/kafka, desc: a higher layer }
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
        path-except: internal/(catchup|cluster|clustertime|controller|coordinator|core|fence|forward|health|lineage|metadata|partition|placement|raft|recovery|repair|replica|storage(/segment|/wal)?|transport|verify)/[^/]+$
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
