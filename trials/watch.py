# Ten times a second: the time, how long a force of 4 KB took, the free disk, and the ticks that the host has stolen.
import os,shutil,sys,time
fd=os.open(sys.argv[1]+'/probe',os.O_CREAT|os.O_WRONLY)
while True:
    t=time.time(); os.write(fd,b'x'*4096); os.fdatasync(fd)
    print(time.strftime('%H:%M:%S',time.gmtime(t)),round((time.time()-t)*1000),shutil.disk_usage(sys.argv[1]).free>>30,open('/proc/stat').readline().split()[8],flush=True)
    time.sleep(.1)
