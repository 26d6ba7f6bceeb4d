package main

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"ecstore/internal/base/security"
)

// watchCertificate loads files now and at each SIGHUP. Without a certificate it returns nil, and the signal is ignored.
func watchCertificate(files *security.CertificateFiles, registerer prometheus.Registerer) (*tls.Config, error) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	if files.CertificatePath == "" {
		return nil, nil
	}
	if err := files.Load(); err != nil {
		return nil, fmt.Errorf("--tls-certificate and --tls-key: %w", err)
	}
	registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ecstore_s3_certificate_expiry_timestamp_seconds", Help: "Unix time at which the HTTPS certificate in use expires.",
	}, func() float64 { return float64(files.GetExpiry().Unix()) }))
	go func() {
		for range hangups {
			if err := files.Load(); err != nil {
				slog.Error("certificate reload failed; the previous certificate stays in use", "error", err)
			} else {
				slog.Info("certificate reloaded", "expiry", files.GetExpiry())
			}
		}
	}()
	return files.NewServerConfig(), nil
}
