#!/usr/bin/env python3
"""runs.py PROGRAM [-r] WORLD:FROM-TO[:CORES] ... : run side by side, longest first as given."""
import csv, json, os, re, shutil, statistics, subprocess as sp, sys, tempfile, threading, time
from pathlib import Path
SH = Path('/work/shared') if Path('/work/shared/scenarios').exists() else Path('../shared').resolve()
W = {'t75': ('town-air', 75, 0), 's75': ('town-air-full', 75, 0), 'q75': ('quarter-air', 75, 0), 'qs75': ('quarter-air', 75, 1), 'qfull': ('quarter-air', 200, 1), 's100': ('town-air-full', 100, 0)}
prog, args = sys.argv[1], sys.argv[2:]
ref = os.environ.get('REFEREE')
free, cv, out = int(os.environ.get('JOBS', len(os.sched_getaffinity(0)))), threading.Condition(), {}
deadline = time.time() + float(os.environ.get('LIMIT', 870))
def one(w, seed, cores):
    global free
    d = Path(tempfile.mkdtemp()); t = time.time()
    try:
        name, rate, stay = W.get(w, (w, 0, 0))
        sp.run([SH/'scenarios/make.py', name, d/'w', '--seed', str(seed)] + (['--rate', str(rate)] if rate else []), check=True)
        if stay: sp.run(['sed', '-i', '/radio_o/d', d/'w/faults.csv'])
        big = name.startswith('tidewater')
        sp.run([prog, 'sim', d/'w', '--out', d/'r', '--cores', str(cores)] + ([] if big else ['--watch', '10' if 'town' in name or not ref else '1']), capture_output=True, timeout=max(deadline-time.time(), 1))
        r = json.load(open(d/'r/report.json'))
        rows = [x for x in csv.DictReader(open(d/'r/saves.csv')) if x['kind'] == 'status' and x['outcome'] != 'unknown']
        bad = ''.join(f' {k}={v}' for k, v in (r.get('broken') or {}).items() if v)
        if ref and (p := sp.run([ref, d/'w', d/'r'], capture_output=True, text=True)).returncode: bad += f' REF{p.returncode}'
        out[w][seed] = (r['spread_p99_s'], r['sos_spread_p99_s'], 100*sum(x['outcome'] == 'refused' for x in rows)/max(len(rows), 1), r['heal_p99_s'] or 0, bad, time.time()-t)
    except Exception as e:
        print(w, seed, 'FAILED', type(e).__name__, str(e)[-40:])
    finally:
        shutil.rmtree(d)
        with cv: free += cores; cv.notify_all()
ts = []
for a in args:
    w, seeds, *c = a.split(':'); lo, hi = map(int, seeds.split('-')); cores = int(c[0]) if c else 1
    out.setdefault(w, {})
    for seed in range(lo, hi+1):
        with cv: cv.wait_for(lambda: free >= cores); free -= cores
        ts.append(threading.Thread(target=one, args=(w, seed, cores))); ts[-1].start()
for t in ts: t.join()
print(' '.join(f'{k}={v}' for k, v in os.environ.items() if k.startswith(('K_', 'ABLATE'))))
for w, rs in out.items():
    if not rs: continue
    v = [rs[s] for s in sorted(rs)]
    print(f'{w} n={len(v)} {statistics.mean(x[5] for x in v):.0f}s', *(f'[{s}:{rs[s][4]}]' for s in sorted(rs) if rs[s][4]))
    for i, n in enumerate(['any', 'sos', 'ref', 'heal']):
        xs = [x[i] for x in v]
        if i < 3 and len(v) <= 10: print(f' {n} {statistics.median(xs):.1f}:', *(f'{x:.1f}' for x in xs))
        else: print(f' {n} {statistics.median(xs):.1f} ({min(xs):.1f}-{max(xs):.1f})')
