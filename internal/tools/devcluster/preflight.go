package devcluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"ecstore/internal/tools/clusterfile"
)

const (
	// threadsPerProcess is an upper estimate for a storage server under load.
	threadsPerProcess = 12
	// filesPerNode is an upper estimate of the connections of one proxy to one storage server.
	filesPerNode = 4
	// spareCount is added to the estimates of both threads and files.
	spareCount = 256
)

// systemLimit is a limit of the operating system and the command that raises it.
type systemLimit struct {
	name          string
	actual        uint64
	required      int
	remedyPattern string
}

// checkSystemLimits fails if nodeCount storage servers would exhaust a limit on threads or files.
func checkSystemLimits(nodeCount int) error {
	var processLimit, fileLimit unix.Rlimit
	if err := errors.Join(unix.Getrlimit(unix.RLIMIT_NPROC, &processLimit), unix.Getrlimit(unix.RLIMIT_NOFILE, &fileLimit)); err != nil {
		return err
	}
	threadCount := nodeCount*threadsPerProcess + spareCount
	limits := []systemLimit{
		{"the limit on user processes and threads", processLimit.Cur, threadCount, "ulimit -u %d"},
		// The Go runtime raises the soft limit on files to the hard one.
		{"the hard limit on open files", fileLimit.Max, nodeCount*filesPerNode + spareCount, "ulimit -Hn %d (as root, or with nofile in /etc/security/limits.conf)"},
	}
	for path, remedyPattern := range map[string]string{
		"/proc/sys/kernel/threads-max": "sysctl -w kernel.threads-max=%d",
		"/proc/sys/kernel/pid_max":     "sysctl -w kernel.pid_max=%d",
		"/sys/fs/cgroup/pids.max":      "docker run --pids-limit %d, or TasksMax in systemd",
	} {
		// A missing file, or the value "max", means that there is no such limit.
		data, _ := os.ReadFile(path)
		if value, err := strconv.ParseUint(strings.TrimSpace(string(data)), 10, 64); err == nil {
			limits = append(limits, systemLimit{path, value, threadCount, remedyPattern})
		}
	}
	var err error
	for _, limit := range limits {
		if limit.actual < uint64(limit.required) {
			err = errors.Join(err, fmt.Errorf("%s is %d and %d nodes need %d: raise it with %s",
				limit.name, limit.actual, nodeCount, limit.required, fmt.Sprintf(limit.remedyPattern, limit.required)))
		}
	}
	return err
}

// checkStopped fails if processes of an earlier launcher still run.
func checkStopped(processes []clusterfile.Process) error {
	var pids []string
	for _, process := range processes {
		if pid := process.FindLockHolder(); pid != 0 {
			pids = append(pids, strconv.Itoa(pid))
		}
	}
	if len(pids) > 0 {
		return fmt.Errorf("%d processes of an earlier run still use the directory; stop them with: kill %s", len(pids), strings.Join(pids, " "))
	}
	return nil
}

// checkPorts fails if one of the addresses of processes cannot be bound.
func checkPorts(processes []clusterfile.Process) error {
	for _, process := range processes {
		var addresses []string
		if address, found := process.LookupFlag("--peer-address"); found {
			addresses = append(addresses, address)
		}
		for _, server := range process.ListServers() {
			addresses = append(addresses, server.Address, server.AdminAddress)
		}
		for _, address := range addresses {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("%s cannot use %s; free the port, or choose another --base-port for a new cluster: %w", process.ID, address, err)
			}
			listener.Close()
		}
	}
	return nil
}
