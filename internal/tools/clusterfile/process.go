package clusterfile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"ecstore/internal/base/admin"
	"ecstore/internal/base/fsutil"
)

// Process describes one process of a cluster. It leads its own process group.
type Process struct {
	Role          string            `json:"role"`
	ID            string            `json:"id"`
	PID           int               `json:"pid"`
	Address       string            `json:"address"`
	DataDirectory string            `json:"data_directory"`
	Argv          []string          `json:"argv"`
	Env           map[string]string `json:"env"`
	// Disks lists the servers of a storage host. Their directories are below DataDirectory.
	Disks []Disk `json:"disks,omitempty"`
}

// Disk is one storage server of a host. It is also an element of the file of `ecstore storage-host --disks-file`.
type Disk struct {
	Name         string `json:"name"`
	Directory    string `json:"directory"`
	Address      string `json:"address"`
	AdminAddress string `json:"admin_address"`
	// FlashDirectory is the --flash-dir of a server in its own process.
	FlashDirectory string `json:"flash_directory,omitempty"`
	// FaultFile replaces the host's --fault-file.
	FaultFile string `json:"fault_file,omitempty"`
}

// ListServers returns Disks, or else the process itself in that form.
func (p *Process) ListServers() []Disk {
	if len(p.Disks) > 0 {
		return p.Disks
	}
	adminAddress, _ := p.LookupFlag("--admin-address")
	flashDirectory, _ := p.LookupFlag("--flash-dir")
	return []Disk{{Name: p.ID, Directory: p.DataDirectory, Address: p.Address, AdminAddress: adminAddress, FlashDirectory: flashDirectory}}
}

// CheckReady returns nil if every server of the process is ready.
func (p *Process) CheckReady(ctx context.Context) error {
	for _, server := range p.ListServers() {
		if err := admin.CheckReady(ctx, server.AdminAddress); err != nil {
			return err
		}
	}
	return nil
}

// FindLockHolder returns the ID of the process that has locked one of the directories, or 0.
func (p *Process) FindLockHolder() int {
	for _, server := range p.ListServers() {
		if pid := fsutil.FindLockHolder(server.Directory); pid != 0 {
			return pid
		}
	}
	return 0
}

// PrepareDisks creates the flash directories and those of Disks, and writes the disks file that Argv names, if any.
func (p *Process) PrepareDisks() error {
	for _, server := range p.ListServers() {
		if server.FlashDirectory == "" {
			continue
		}
		if err := fsutil.CreateDirectory(server.FlashDirectory); err != nil {
			return err
		}
	}
	path, found := p.LookupFlag("--disks-file")
	if !found {
		return nil
	}
	content, err := json.MarshalIndent(p.Disks, "", "  ")
	for _, disk := range p.Disks {
		err = errors.Join(err, fsutil.CreateDirectory(disk.Directory))
	}
	return errors.Join(err, fsutil.WriteFile(path, content, 0o600))
}

// GetLogPath returns logs/ID.log beside DataDirectory, the file to which Start appends the standard
// output and error. Without a DataDirectory it returns "", and the output is discarded.
func (p *Process) GetLogPath() string {
	if p.DataDirectory == "" {
		return ""
	}
	return filepath.Join(filepath.Dir(p.DataDirectory), "logs", p.ID+".log")
}

// Start runs Argv with Env added to the environment, in a new process group,
// and stores the new PID. The process outlives the caller. The caller must call
// Wait on the returned command to reap it.
func (p *Process) Start() (*exec.Cmd, error) {
	if len(p.Argv) == 0 {
		return nil, fmt.Errorf("start process %s: argv is empty", p.ID)
	}
	if err := p.PrepareDisks(); err != nil {
		return nil, fmt.Errorf("start process %s: %w", p.ID, err)
	}
	command := exec.Command(p.Argv[0], p.Argv[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Env = os.Environ()
	for name, value := range p.Env {
		command.Env = append(command.Env, name+"="+value)
	}
	if logPath := p.GetLogPath(); logPath != "" {
		logFile, err := openLogFile(logPath)
		if err != nil {
			return nil, fmt.Errorf("start process %s: %w", p.ID, err)
		}
		defer logFile.Close()
		command.Stdout, command.Stderr = logFile, logFile
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start process %s: %w", p.ID, err)
	}
	p.PID = command.Process.Pid
	return command, nil
}

func openLogFile(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// SignalGroup sends signal to the process group. It refuses a PID below 2,
// for which kill(2) would address the caller's group or every process.
func (p *Process) SignalGroup(signal syscall.Signal) error {
	if p.PID < 2 {
		return fmt.Errorf("signal process %s: pid=%d is not a valid process group", p.ID, p.PID)
	}
	if err := syscall.Kill(-p.PID, signal); err != nil {
		return fmt.Errorf("send %q to process %s (pid=%d): %w", signal, p.ID, p.PID, err)
	}
	return nil
}

// LookupFlag returns the value of a flag such as "--fault-file" in Argv, given
// as either "--name value" or "--name=value".
func (p *Process) LookupFlag(name string) (value string, found bool) {
	for index, argument := range p.Argv {
		if argument == name && index+1 < len(p.Argv) {
			return p.Argv[index+1], true
		}
		if value, found := strings.CutPrefix(argument, name+"="); found {
			return value, true
		}
	}
	return "", false
}
