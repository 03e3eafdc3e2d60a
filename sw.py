import sys,os,subprocess,json,re,concurrent.futures as cf
# sw.py 'scenario flags' seeds variant...
flags,n,vs=sys.argv[1].split(),int(sys.argv[2]),sys.argv[3:]
d='/tmp/w/'+''.join(flags).replace('-','')
for k in range(1,n+1): subprocess.run(['./fl','scenario','new',f'{d}{k}','--force','--seed',str(k)]+flags,capture_output=True)
def run(a):
    v,k=a; env=dict(os.environ,GOMAXPROCS='1'); o=f'{d}{k}o{v}'
    env.update({x:y+'ms' for x,y in zip(('XA','XB','XS','XC'),v.split(','))})
    p=subprocess.run(['./fl','sim',f'{d}{k}','--out',o,'--watch','50'],env=env,capture_output=True,text=True)
    r=json.load(open(o+'/report.json'))
    return [r[x] for x in('spread_p50_s','spread_p99_s','sos_spread_p99_s','airtime_ratio','heal_p99_s')]+[int(re.search(r'SYNCS (\d+)',p.stderr)[1])/r['phones']]
R=list(cf.ThreadPoolExecutor(32).map(run,[(v,k) for v in vs for k in range(1,n+1)]))
print(flags)
for i,v in enumerate(vs):
    x=R[i*n:i*n+n]; print(v,*['%.3f'%(sum(c)/n) for c in zip(*x)],'|',*['%.2f'%r[1] for r in x])
