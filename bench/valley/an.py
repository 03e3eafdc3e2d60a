import numpy as np,sys,csv
S,n=sys.argv[1:3]
ph=list(csv.reader(open(S+'/phones.csv')))[1:]; X=np.array([float(p[1]) for p in ph]); boat=np.array([p[4]=='boat' for p in ph])
ok=np.ones(len(ph),bool)
for r in list(csv.reader(open(S+'/faults.csv')))[1:]: ok[int(r[1])]=False
d=np.fromfile(n+'.tr',np.float32); N=len(ph); d=d[:len(d)//(30*N)*30*N].reshape(-1,N,30)
C='old st sos stage sosage qold qfresh tqold tqfresh beyond allowed shown delay mprice meter bmeter lag sure press waiting wait price crowd dup pulled depth phones jam len dials'.split()
def g(t,c): return d[t-1,:,C.index(c)]
def D(t,c): return (g(t,c)-g(t-5,c))[ok]
P=np.percentile
if __name__=='__main__':
  print(' t  old:p0.1 p10 p50 | /s old st sos dup pull| age st sos sos99| allow shown delay mprice press sure waiting| wait p50 p90 p99 price90| crowd len depth phones lag dials')
  for t in range(35,len(d)+1,5):
    m=lambda c:np.median(g(t,c)[ok])
    print('%3d %5d %5d %5d | %4d %4d %3d %3d %3d | %4.1f %4.1f %4.1f | %4d %4d %4.1f %4.1f %4.1f %4d %5d | %3d %3d %3d %4.2f | %.2f %.3f %d %d %.1f %d'%(t,*P(g(t,'old')[ok],[.1,10,50]),*[D(t,c).mean()/5 for c in('old','st','sos','dup','pulled')],D(t,'stage').sum()/(D(t,'st').sum()+1),D(t,'sosage').sum()/(D(t,'sos').sum()+1),P(D(t,'sosage')/(D(t,'sos')+.01),99),*map(m,('allowed','shown','delay','mprice','press','sure')),g(t,'waiting').sum(),*P(g(t,'wait'),[50,90,99]),P(g(t,'price'),90),m('crowd'),g(t,'len').mean(),m('depth'),m('phones'),m('lag'),D(t,'dials').sum()))
  if len(sys.argv)>3:
    for c,f in(('old',np.median),('tqold',np.max),('tqfresh',np.max),('wait',lambda a:P(a,90))):
      print(c)
      for t in range(70,len(d)+1,5): print(t,' '.join('%4d'%f(g(t,c)[ok&(X//1500==k)]) for k in range(20)))
