#!/usr/bin/env python3
"""side-by-side.py BINARY 'dev flags' 'bench flags' KEY_FLAGS A:B...: the two proxies of one cluster get the environments A and B, in random positions."""
import json,os,subprocess as sp,sys,time,tempfile,signal,shutil,random
binary,dev,flags,keys=sys.argv[1:5]; variants=sys.argv[5:]
d=tempfile.mkdtemp(dir=os.environ.get('ABDIR'))+'/c'; N=sp.DEVNULL
l=sp.Popen([binary,'dev','--dir',d,'--base-port','23000']+dev.split(),stdout=N,stderr=N); own=[]
def cpu(p):
    f=open(f"/proc/{p['pid']}/stat").read().split(); return int(f[13])+int(f[14])
try:
    while not os.path.exists(d+'/cluster.json'): time.sleep(.1)
    c=json.load(open(d+'/cluster.json')); ps=[p for p in c['processes'] if p['role']=='proxy']
    if 'start' in os.getcwd(): ps.reverse()
    random.shuffle(variants); lines=[]
    for i,v in enumerate(variants):
        for p in ps: os.kill(p['pid'],signal.SIGKILL)
        time.sleep(.2)
        for p,names in zip(ps,v.split(':')):
            env=dict((x+'=1').split('=')[:2] for x in names.split(','))
            q=sp.Popen([binary]+p['argv'][1:],env={**os.environ,**p['env'],**env},stdout=N,stderr=N,start_new_session=True); own.append(q); p['pid']=q.pid
        json.dump(c,open(d+'/cluster.json','w')); time.sleep(.6)
        h=['--save-history',d+'/h','--skip-final-read']+(['--resume-history',d+'/h'] if i else keys.split()+['--key-prefix','s/'])
        g=sp.Popen([binary,'bench','--cluster',d,'--json',d+'/r.json','--warmup','1500ms','--duration','2600ms']+flags.split()+h+(['--skip-check'] if i<len(variants)-1 else []),stdout=N,stderr=sp.PIPE,text=True)
        for line in g.stderr:
            if line.startswith('load,'): break
        a=[cpu(p) for p in ps]; time.sleep(2.5); b=[cpu(p)-x for p,x in zip(ps,a)]; g.stderr.read(); g.wait()
        s=sp.run(['scripts/summarize-reports',d+'/r.json'],capture_output=True,text=True).stdout.split()
        lines.append(f"{v} {b[0]/b[1]:.3f} {' '.join(s[1:2]+s[3:6])} rc={g.returncode}")
    print('\n'.join(sorted(lines)))
finally:
    for q in own: q.kill()
    l.terminate(); l.wait(); shutil.rmtree(d[:-2])
