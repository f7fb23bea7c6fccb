apiVersion: v2
name: ledgerline
description: Durable publish and subscribe for Pulsar's clients, spread over three zones behind one address
version: 0.2.0
appVersion: 0.2.0
kubeVersion: ">= 1.25.0-0"
