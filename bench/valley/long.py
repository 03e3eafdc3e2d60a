import csv,math,random,sys,collections,shutil
from pathlib import Path
src,dst=Path(sys.argv[1]),Path(sys.argv[2]); shutil.copytree(src,dst,dirs_exist_ok=True)
def read(n):
    h,*r=csv.reader(open(src/f"{n}.csv")); return h,r
def write(n,h,r): csv.writer(open(dst/f"{n}.csv","w",newline="")).writerows([h,*r])
river=lambda x:600*math.sin(x/2600)+200*math.sin(x/900+1)
towns=[(0.05,14),(0.22,6),(0.40,18),(0.58,5),(0.77,8),(0.95,3)]
rng=random.Random(1); h,ph=read("phones")
off=lambda p:float(p[2])-river(float(p[1]))
bank=lambda p:p[4]!="boat" and 50<off(p)<170
n=collections.Counter(float(p[1])//100 for p in ph if bank(p))
def keep(p):
    x=float(p[1])
    if -70<off(p)<170 and any(abs(x-t*30000)<0.6*math.sqrt(40000*w/54)*4.2*1.3 for t,w in towns): return True
    if p[4]=="boat": return rng.random()<0.15
    return bank(p) and rng.random()*n[x//100]<11
kept=[p for p in ph if keep(p)]; num={p[0]:str(i) for i,p in enumerate(kept)}
write("phones",h,[[num[p[0]],*p[1:]] for p in kept])
for f in("moves","faults"):
    h,r=read(f); write(f,h,[[t,num[p],*x] for t,p,*x in r if p in num])
role=collections.defaultdict(list)
for p in kept: role["boat" if p[4]=="boat" else "x"].append(num[p[0]])
h,s=read("sends")
for _,p,*_ in s:
    if p not in num: num[p]=rng.choice(role["boat" if ph[int(p)][4]=="boat" else "x"])
write("sends",h,[[t,num[p],*x] for t,p,*x in s]); print(len(kept))
