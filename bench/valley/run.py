#!/usr/bin/env python3
"""run.py PROGRAM KNOBS SCENARIO SEED [CORES]: one line of figures."""
import sys,os,subprocess as P,json,csv,time,shutil
b,k,s,seed=sys.argv[1:5]; w=f'w/{s}-{seed}'; r=f'r/{s}-{seed}-{b}-{k}'
if not os.path.exists(w):
    t=w+'.%d'%os.getpid(); P.run([os.environ.get('MAKE','./make.py'),s,t,'--seed',seed])
    try: os.rename(t,w)
    except OSError: shutil.rmtree(t)
e=dict(os.environ,GATES=r+'.gates',**dict(x.split('=') for x in k.split(',') if '=' in x)); t=time.time()
P.run(['./'+b,'sim',w,'--out',r,'--watch','200','--cores',(sys.argv[5:]or['1'])[0]],env=e,stdout=open(r+'.txt','w'),stderr=P.STDOUT)
j=json.load(open(r+'/report.json')); R=[x for x in csv.DictReader(open(r+'/saves.csv')) if x['kind']=='status']
ref=sum(x['outcome']=='refused' for x in R); sav=sum(x['outcome']=='saved' for x in R)
done={x['id']:float(x['done_s'])-float(x['t_s']) for x in R if x['outcome']=='saved'}
way=sorted(float(x['spread_s'])-done[x['id']] for x in csv.DictReader(open(r+'/spread.csv')) if x['id'] in done and x['spread_s']) or [0]
l='%-14s %5s %-28s saved %5.1f%% refused %5d (%4.1f%%) sos %5.1f p99 %5.1f way99 %5.1f max %5.1f heal %5.1f %s [%ds]'%(s,seed,b+':'+k,100*sav/max(len(R),1),ref,100*ref/max(len(R),1),j.get('sos_spread_p99_s')or 0,j.get('spread_p99_s')or 0,way[len(way)*99//100],way[-1],j.get('heal_p99_s')or 0,j.get('broken')or'',time.time()-t)
print(l); print(l,file=open('log','a'))
if 'tidewater' not in s:
  for f in('handed.csv','air.csv','links.csv','report.html'):
    if os.path.exists(r+'/'+f): os.remove(r+'/'+f)
