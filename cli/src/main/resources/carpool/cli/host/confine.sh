# shellcheck shell=sh
# ROOT ADDRESSES HOSTS SHARED... -- COMMAND...
#
# Runs in new user, mount and network namespaces. Builds a copy-on-write view of this machine's
# files under ROOT, and runs the command in it. Only the SHARED folders are the real ones. The
# loopback interface gets the ADDRESSES, and HOSTS is shown as /etc/hosts.
set -eu
callers_path=$PATH
PATH=$PATH:/usr/sbin:/sbin
base=$1 addresses=$2 hosts=$3
shift 3
root=$base/root
mounts=$(printf %b "$(cut -d ' ' -f 5 /proc/self/mountinfo)")
newline='
'
layers=0

# Linux refuses an overlay on a folder that has mounts below it, so such a one is taken apart. What
# cannot be copied on write is left empty.
mirror() {
  case $newline$mounts in
  *"$newline$1/"*)
    for entry in "$1"/* "$1"/.[!.]* "$1"/..?*; do
      if [ -L "$entry" ]; then
        cp -P "$entry" "$root$entry"
      elif [ -d "$entry" ]; then
        mkdir "$root$entry"
        case $entry in
        /proc | /sys | /dev) mount --rbind "$entry" "$root$entry" ;;
        *) mirror "$entry" ;;
        esac
      elif [ -f "$entry" ]; then
        : >"$root$entry"
        mount -o bind,ro "$entry" "$root$entry" 2>/dev/null || umount "$root$entry" 2>/dev/null || :
      fi
    done
    ;;
  *)
    layers=$((layers + 1))
    mkdir "$base/upper$layers" "$base/work$layers"
    options=lowerdir=.,upperdir=$base/upper$layers,workdir=$base/work$layers,userxattr
    (cd "$1" && mount -t overlay -o "$options" overlay "$root$1") 2>/dev/null || :
    ;;
  esac
}

mount -t tmpfs tmpfs "$base"
mkdir "$root"
mirror ""
[ ! -d /dev/shm ] || mount -t tmpfs tmpfs "$root/dev/shm"
[ ! -f "$root/etc/hosts" ] || mount --bind "$hosts" "$root/etc/hosts"
while [ "$1" != -- ]; do
  mkdir -p "$root$1"
  mount --bind "$1" "$root$1"
  shift
done
shift

ip link set lo up
for address in $addresses; do
  echo "address replace $address dev lo"
done | ip -batch -

exec chroot "$root" /bin/sh -c 'PATH=$0 && cd "$1" && shift && exec "$@"' "$callers_path" "$PWD" "$@"
