# The store, split by job

## The problem

One type had 429 methods in 46 files. Any could call any other and touch any field, so nothing said what a change could reach.

## The choice

The calls among those methods had no cycle. So they sort into eight layers and seventeen jobs with no hook and no interface, and the compiler keeps each from reaching upwards. [The manual](../../docs/engineer/storage.md#the-code) lists them.

| | before | after |
| --- | --- | --- |
| The most methods on one type | 429 | 73, which are the store's calls and four helpers. The largest layer has 52, and the largest job 35. |
| Lines, without tests | 9,635 | 9,992 |
| The program's code and tables | 33.81 MB | 33.98 MB |
| CPU for a message, in four runs in turn on a quiet 32-core machine | 14.9 to 15.4 µs | 14.7 to 17.1 µs |
| The same, in eight runs side by side on five busy cores | 18.1 to 19.7 µs | 18.3 to 20.0 µs |

Those runs are `bench/days -hours 1 -max-bytes 100000000` on tmpfs, at `64798a68` and `bb56e820`. The median was 9% higher in the first set and 2% lower in the second. So no cost is shown, and a small one is not ruled out.

No behaviour changed. Of 300 lives of the model, 296 made the same calls on the disk at the same times. The other four [have two lives each](store-model.md#seeds-with-two-lives), and the same two before and after.

The act `upgrade` kept every promise from `d15e774e` and from `8177236a`. Of the testers' 44 scripts on stores, disks and backups, 43 passed before and after, two of them [adapted](scripts-across-link-versions.md).
Two ran out of their ten minutes at first, at the lowest priority on a machine at a load of 200, and then passed beside the former code. `disk/power_cut_after_resume` ran out of time on both, twice.

## What failed

- **Exported methods on the layers** added 0.83 MB to the program, and as much to a node's resident memory. Each type above a layer gets a wrapper of each, and the linker keeps the exported ones. Those that no layer needs are now on the `Store`.
- **A package for each job** was not tried. The jobs share about 100 fields, which would all have to be exported.

## What is left

Every job can still change any field of the layers. `closeDue`, `restless`, `mayBegin` and `litter` are set from all over, and are how one job wakes another.
