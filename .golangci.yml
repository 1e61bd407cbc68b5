version: "2"

run:
  tests: true
  timeout: 10m

linters:
  default: standard
  enable:
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - nolintlint
    - revive
    - unconvert
  settings:
    # Each layer imports only the layers below it (docs/internals/architecture.md). Tests may import any layer.
    depguard:
      rules:
        testing:
          files: ["!**/internal/testing/**", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/testing, desc: only tests import it}]
        cli:
          files: ["**/internal/{base,model,flow,transport,access,storage,quorum,control,serving,s3,app,tools}/**", "**/client/*.go", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/cli, desc: it is in a higher layer}]
        tools:
          files: ["**/internal/{base,model,flow,transport,access,storage,quorum,control,serving,s3,app}/**", "**/client/*.go", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/tools, desc: it is in a higher layer}]
        app:
          files: ["**/internal/{base,model,flow,transport,access,storage,quorum,control,serving,s3}/**", "**/client/*.go", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/app, desc: it is in a higher layer}]
        s3:
          files: ["**/internal/{base,model,flow,transport,access,storage,quorum,control,serving}/**", "**/client/*.go", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/s3, desc: it is in a higher layer}]
        serving:
          files: ["**/internal/{base,model,flow,transport,access,storage,quorum,control}/**", "**/client/*.go", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/serving, desc: it is in a higher layer}]
        control:
          files: ["**/internal/{base,model,flow,transport,access,storage,quorum}/**", "**/client/*.go", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/control, desc: it is in a higher layer}]
        quorum:
          files: ["**/internal/{base,model,flow,transport,access,storage}/**", "**/client/*.go", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/quorum, desc: it is in a higher layer}]
        storage:
          files: ["**/internal/{base,model,flow,transport,access}/**", "**/client/*.go", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/storage, desc: it is in a higher layer}]
        access:
          files: ["**/internal/{base,model,flow,transport}/**", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/access, desc: it is in a higher layer}]
        transport:
          files: ["**/internal/{base,model,flow}/**", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/transport, desc: it is in a higher layer}]
        flow:
          files: ["**/internal/{base,model}/**", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/flow, desc: it is in a higher layer}]
        model:
          files: ["**/internal/base/**", "!$test"]
          deny: [{pkg: github.com/reelhouse/reelstore/internal/model, desc: it is in a higher layer}]
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      # Close, Flush, os.Remove and printing are the calls whose errors may go unchecked.
      - std-error-handling

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
