# Speed of each operation

These runs are of commit `ffbbc8b0` or earlier ones.

`benchmarks/features` times every object operation through the Go client, S3 and the CLI, and compares every body and listing that
it reads. It keeps 8 operations in flight, so the small sizes show latency. [Performance](../../docs/reference/performance.md) has the capacity.

```sh
export CGO_ENABLED=0
go build -o reelstore ./cmd/reelstore && go build -o features ./benchmarks/features
taskset -c 8-23 ./features --binary $PWD/reelstore --server-cpus 0,1,2,3,4,5,6,7 --max-objects 2000
```

| Item | Setup |
|---|---|
| Machine | A 32-core AMD EPYC VM that ran nothing else. Three nodes share 8 cores and one disk. Commit `fed0f79`. |
| Data | 2,000, 2,000, 80 and 8 objects; at most 40 for the CLI. A step touches each object once, in random order. "Skewed get" makes four times as many reads, with Zipf 1.0. |
| Caches | 16 MiB per node, less than the data, except for the CLI's small objects. "From disk" first evicts the logs from the page cache. |
| Go, CLI | TLS. The CLI starts one process per operation. |
| S3 | aws-sdk-go-v2 over HTTP to one node. Uploads carry a SHA-256 and a CRC32. Parts have 8 MiB. |
| Writes | That commit predates [ordered writes](../../docs/internals/rules.md#one-fsync). Relative to `2fac5f8`, which does too, puts, copies and deletes of 6.7 KB now run at 0.8 to 1.0 times the rate, conditional puts at 1.7 to 2.2, multipart uploads at 0.85 and DeleteObjects at 0.6. |
| Ranges | A quarter of the object, at most 256 KiB |

## Objects per second

The lowest and highest of three runs. The program also prints latency and server CPU time.

| Operation | Interface | 6.7 KB | 67 KB | 6.7 MB | 67 MB |
|---|---|---|---|---|---|
| put | Go | 3,400-3,500 | 2,100-2,300 | 70-95 | 7-11 |
| put | S3 | 2,600-2,900 | 1,900-2,000 | 74-76 | 7-8 |
| put | CLI | 300-360 | 270-300 | 55-69 | 7-11 |
| range from disk | Go | 7,900-8,300 | 6,000-6,600 | 1,600-1,800 | 920-1,400 |
| range from disk | S3 | 4,000-4,800 | 3,400-4,300 | 1,100-1,600 | 800-1,200 |
| range from disk | CLI | 390-520 | 440-460 | 380-430 | 370-390 |
| get from disk | Go | 8,000-8,300 | 4,800-5,900 | 200-220 | 22-24 |
| get from disk | S3 | 4,300-4,800 | 3,200-4,200 | 170-220 | 13-26 |
| get from disk | CLI | 480-520 | 410-450 | 150 | 23-27 |
| get | Go | 10,000-11,000 | 6,600-7,900 | 210-260 | 22-28 |
| get | S3 | 4,500-5,000 | 4,000-4,900 | 360-490 | 21-23 |
| get | CLI | 440-480 | 410-420 | 160 | 31-32 |
| skewed get | Go | 13,000 | 13,000-14,000 | 270-310 | 32-38 |
| skewed get | S3 | 4,800-5,100 | 4,500-5,100 | 720-760 | 46-77 |
| skewed get | CLI | 500-530 | 460-490 | 150-170 | 32-38 |
| range | Go | 13,000 | 11,000-14,000 | 2,300-2,700 | 2,500-2,800 |
| range | S3 | 4,400-5,100 | 4,700-4,900 | 3,900-4,900 | 3,000-3,600 |
| range | CLI | 500-510 | 420-500 | 370-400 | 380-430 |
| list | Go | 230,000-260,000 | 210,000-330,000 | 91,000-98,000 | 11,000-18,000 |
| list | S3 | 58,000-81,000 | 57,000-65,000 | 29,000-41,000 | 5,400-6,600 |
| list | CLI | 2,700-2,900 | 2,000-2,900 | 2,600-3,000 | 460-590 |
| conditional put | Go | 1,600-1,700 | 790-1,100 | 81-120 | 9-14 |
| conditional put | S3 | 1,500-1,600 | 990-1,000 | 63-79 | 8-9 |
| conditional put | CLI | 310-340 | 230-280 | 55-76 | 8-13 |
| copy | S3 | 2,800-3,000 | 1,900-2,400 | 2,500-2,600 | 650-820 |
| copy between buckets | S3 | 2,800 | 1,600-2,300 | 86-100 | 9 |
| multipart upload | S3 | 360-420 | 330-400 | 53-65 | 4-7 |
| first get of a multipart object | S3 | 3,600-4,700 | 4,100-5,000 | 330-400 | 7-37 |
| batch delete | S3 | 18,000-23,000 | 16,000-20,000 | 9,100-11,000 | 1,300-2,400 |
| delete | Go | 4,100-4,400 | 3,900-4,200 | 3,000-4,000 | 1,600-2,000 |
| delete | S3 | 3,100-3,400 | 2,700-3,100 | 2,900-3,400 | 920-2,300 |
| delete | CLI | 420-480 | 430-470 | 430-480 | 420-450 |

## Versioning

`go run ./benchmarks/versioning --binary PATH` measures [versioned buckets](../../docs/reference/versioning.md). Here its three nodes and the Go client shared three cores, with the data on tmpfs.

| measure | result | target |
|---|---|---|
| upload of a new key of 6.7 KB, relative to a bucket without versioning, three rounds | 0.87-1.07 | 1.2 |
| overwrite, likewise | 1.21-2.00 | 2 |
| restore of a million deleted keys of 1 KB, one run | 193 s, and 23 s as a dry run | 60 s |

On 32 cores and ext4, commit `89f8ebaa` restored them in 73 s, and took 22 s for the dry run, once. [The design](../designs/versioning.md#a-restore-on-more-cores) has the limit.

## Slow cases

- A multipart upload of a small object takes 20 ms, against 2.8 ms for a put. It needs several fsyncs in sequence.
- Starting the CLI takes about 14 ms of each command.
- A large get through the Go client costs a node about twice the CPU time of one through plain HTTP. Encryption takes a third of it.
- A large get from the disk costs two to three times the CPU time of a cached one through S3. [Direct reads](../designs/large-objects.md#first-read-of-a-chunk) did not help.
- The 67 MB reads through S3 vary up to fivefold between runs. The cause is not known.
