#!/bin/sh
# Writes the configuration of a pod's `node` or `forwarder`, and starts that.
set -eu
role=$1
case $POD_IP in *:*) host="[$POD_IP]" ;; *) host=$POD_IP ;; esac
{
  echo "name = \"$POD_NAME\""
  echo "peers.listen = \"$host:7400\""
  if [ "$role" = node ]; then
    [ -z "$ZONE" ] || echo "zone = \"$ZONE\""
    [ -z "${NODE_POOL:-}" ] || echo "pool = \"$NODE_POOL\""
    echo "clients.listen = \"$host:7443\""
    echo "admin.listen = \"$host:7480\""
  else
    echo "health.listen = \"$host:7480\""
  fi
  cat "/etc/decant/start/$role${NODE_POOL:+-$NODE_POOL}.toml"
} >/run/decant/config.toml

if [ "$role" = node ]; then set -- game; else set -- decant forward; fi
# Kubernetes gives capabilities only to root, so a pod behind a front starts as that.
if [ "$(id -u)" = 0 ]; then
  keep=+net_admin,+net_raw,+net_bind_service
  set -- setpriv --reuid=10001 --regid=10001 --keep-groups --inh-caps=$keep --ambient-caps=$keep "$@"
fi
exec "$@" --config /run/decant/config.toml
