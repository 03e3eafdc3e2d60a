# The size of a run's record

## The problem

`scenario new v --phones 2000` is the largest valley that is watched whole by default, and the one that a planner tries on a
laptop. Its 24 million hand-overs made a `handed.csv` of 1.55 GB, at 64 bytes a row.

## A wrong guess

The first cure was to watch one phone in 10 past 5 million phones times sends. It rested on the guess that gzip could save only
half, since ids and digests are random. That is true only of rows in the order of phones, where an id comes round again every
770 KB and gzip looks back 32 KB. And the default of `--watch` is a fixed interface: an outside judge of that record would have
seen a tenth of the phones that it was promised. The default is back as it was.

## The order of rows

Compressed size as a share of the plain one, with Go's gzip, on about 90 MB of that valley's rows:

| order | level 1 | level 2 | level 6 |
| --- | --- | --- | --- |
| by phone, then time | 48.5% | 46.7% | 45.1% |
| by id, then phone | 11.5% | 10.6% | 9.9% |
| by id, then time | 10.7% | 10.1% | 9.7% |

So gzip alone gives a factor of two, and the order a further four. By id and then phone was chosen, because the recorder's tables
yield it with nothing to sort. Level 6 ran at about 100 MB/s, and level 1 at up to 225. What is left is mostly the times, whose
microseconds are noise. Rounding them would change the figures that a judge works out.

A table of up to a million rows stays plain and in its old order, so that a spreadsheet or a script still opens it. A small record
was byte for byte the same after the change (`village`).

## The compressor

Judging and writing a made-up run of 2,000 phones and 12,000 sends, three times each, side by side on a busy machine:

| option | time | CPU | `handed.csv.gz` |
| --- | --- | --- | --- |
| Go's gzip, on the core that formats the rows | 11.2 to 11.6 s | 11.5 s | 173 MB |
| Go's gzip, on a core of its own (chosen) | 8.0 to 8.8 s | 12.7 s | 173 MB |
| klauspost/compress 1.21, on the core that formats the rows | 7.4 to 8.6 s | 8.1 s | 160 MB |

The library is a little better, and not by enough to add it to a binary that every phone runs. Compressing pieces on all cores,
as members of one file, was not tried: some readers stop after the first member.

## The result

The real valley, with old and new run alternately on 32 cores under a load of 20 to 45. The time is from the end of the simulated
run, which took 24 to 39 s, to the exit.

| record | size | time to judge and write |
| --- | --- | --- |
| plain, every phone | 1,554 MB | 13.0, 11.7 and 12.8 s |
| gzipped by id, every phone | 184 MB | 9.0, 12.8 and 8.1 s |
| plain, one phone in 10 (one run, of a slightly older protocol) | 159 MB | 2.9 s |

An independent referee gives the same verdict and figures on the first two, to the last digit, and takes 22 to 23 s on either. It
also accepts a drill of 60 phones whose 1.1 million hand-overs took 8.9 MB.
