import sys,csv,collections,statistics as S
n=sys.argv[1]; step=int(sys.argv[2]) if len(sys.argv)>2 else 4
C='allowed status shown sos sure count start wait rate delay meter press price bypr wary lag heard unh'.split()
T=collections.defaultdict(list)
for l in open(n+'.gates'):
    f=l.split()
    if len(f)==26: T[int(f[0])].append([float(x) for x in f[2:]])
o=collections.Counter()
try:
  for r in csv.DictReader(open(n+'/saves.csv')):
    if r['kind']=='status' and r['done_s']: o[r['outcome'],int(float(r['done_s'])//step*step)]+=1
except OSError: pass
print('  t sav/s refus lines queue '+' '.join('%6s'%c[:6] for c in C))
for t in sorted(T):
    if t%step==0:
        R=T[t]; W=[r for r in R if r[0]]
        print('%3d %5d %5d %5d %5d '%(t,o['saved',t]/step,o['refused',t],len(W),sum(r[0] for r in R))+' '.join(('%6.0f' if v>99 else '%6.1f')%v for v in[S.median(r[i+1] for r in W or R) for i in range(len(C))]))
        if not W and t>100 and S.median(r[2] for r in R)<5: break
