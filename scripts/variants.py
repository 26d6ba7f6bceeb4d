#!/usr/bin/env python3
"""variants.py BINARY 'dev flags' 'bench flags' VARIANT...: restarts the proxies with each environment, and runs one load."""
import json,os,subprocess as sp,sys,time,tempfile,signal,shutil,urllib.request,random,re
binary,dev,flags=sys.argv[1:4]; variants=sys.argv[4:]
d=tempfile.mkdtemp(dir=os.environ.get('ABDIR'))+'/c'; N=sp.DEVNULL
l=sp.Popen([binary,'dev','--dir',d,'--base-port','23000']+dev.split(),stdout=N,stderr=N); own=[]
try:
    while not os.path.exists(d+'/cluster.json'): time.sleep(.1)
    c=json.load(open(d+'/cluster.json')); ps=[p for p in c['processes'] if p['role']=='proxy']
    head=[v for v in variants if '--keys' not in v]; random.shuffle(head); variants=head+[v for v in variants if '--keys' in v]; lines=[]
    for i,v in enumerate(variants):
        names,_,extra=v.partition(' ')
        for p in ps: os.kill(p['pid'],signal.SIGKILL)
        time.sleep(.2)
        for p in ps:
            env=dict((x+'=1').split('=')[:2] for x in names.split(','))
            q=sp.Popen([env.get('BIN',binary)]+p['argv'][1:],env={**os.environ,**p['env'],**env},stdout=N,stderr=N,start_new_session=True); own.append(q); p['pid']=q.pid
        json.dump(c,open(d+'/cluster.json','w')); time.sleep(.6)
        def get(p):
            t=urllib.request.urlopen('http://'+p['argv'][p['argv'].index('--admin-address')+1]+'/metrics').read().decode()
            return [sum(float(x.split()[-1]) for x in t.split('\n') if x.startswith(k)) for k in('ecstore_proxy_read_backend_requests_sum','ecstore_s3_request_duration_seconds_count{operation="GetObject"')]
        h=['--save-history',d+'/h','--skip-final-read']+(['--resume-history',d+'/h'] if i else os.environ['KEYS'].split()+['--key-prefix','s/'])
        if '--keys' in v: h=[]
        sp.run([binary,'bench','--cluster',d,'--allow-refusals','--json',d+'/r.json']+(extra if '--keys' in v else flags+' '+extra).split()+h+(['--skip-check'] if i<len(head)-1 else [])+(['--warmup','4s'] if i==0 else []),stdout=N,stderr=N)
        s=sp.run(['scripts/summarize-reports',d+'/r.json'],capture_output=True,text=True).stdout
        m=get(ps[0]); s=re.sub(r' (\d+MB/s|rss=\S+|preload=\S+|requests=\S+|in_flight=\S+)','',s[2:].strip()).replace('generator','gen')
        lines.append(f'{v[:34]}: {s} sent={m[0]/max(m[1],1):.2f}')
        os.path.exists(d+'/r.json') and os.remove(d+'/r.json')
    print('\n'.join(sorted(lines)))
finally:
    for q in own: q.kill()
    l.terminate(); l.wait(); shutil.rmtree(d[:-2])
