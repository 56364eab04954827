- name: Read the release's version, Spark and build
  ansible.builtin.shell:
    cmd: |
      set -euo pipefail
      tar -tf {{ carpool_release | quote }} --wildcards 'carpool-*/lib/spark/spark-core_*.jar'
      tar -xOf {{ carpool_release | quote }} --wildcards --occurrence 'carpool-*/lib/build'
    executable: /bin/bash
  delegate_to: localhost
  become: false
  run_once: true
  changed_when: false
  check_mode: false
  register: carpool_archive

- name: Find this machine's release, pool and secret
  ansible.builtin.shell:
    cmd: |
      set -euo pipefail
      dir={{ carpool_dir | quote }}
      if [[ -e /opt/carpool ]]; then
        [[ -f /opt/carpool/lib/build ]] || { echo "/opt/carpool is not a release. Move it away." >&2 && exit 1; }
        echo "home: $(readlink -f /opt/carpool)"
        echo "version: '$(/opt/carpool/carpool --version | cut -d' ' -f2)'"
      fi
      if [[ -e $dir/pool.json ]]; then
        echo "pool: '$(sed -n 's/^  "id" *: *"\(.*\)".*/\1/p' "$dir/pool.json" | grep . || echo unknown)'"
        [[ ! -e $dir/secret/pool.pem ]] || echo "certificate: '$(sha256sum <"$dir/secret/pool.pem")'"
      fi
      daemons=$(grep -lszxF carpool.node.Daemon /proc/[0-9]*/cmdline | xargs -r grep -lszxF -e "${dir%/}" -e "$(readlink -m "$dir")" || true)
      echo "has_running_node: $([[ -n $daemons ]] && echo true || echo false)"
      echo "has_data: $([[ -d $dir/nodes ]] && echo true || echo false)"
    executable: /bin/bash
  environment: "{{ carpool_variables }}"
  changed_when: false
  check_mode: false
  register: carpool_probe

- name: Note what was found
  ansible.builtin.set_fact:
    carpool_found: "{{ carpool_nothing | combine(carpool_probe.stdout | from_yaml) }}"
  vars:
    carpool_nothing:
      name: "{{ inventory_hostname }}"
      nodes: "{{ carpool_nodes }}"
      home: ""
      pool: ""
      certificate: ""

- name: Decide what to do
  ansible.builtin.set_fact:
    carpool_is_new: "{{ carpool_members | length == 0 }}"
    carpool_is_upgrade: "{{ carpool_outdated | length > 0 }}"
    carpool_source: >-
      {{ carpool_secret_from
         or (carpool_members | selectattr('certificate') | list or carpool_machines)[0].name }}
  run_once: true

- name: Refuse what would harm the pool
  ansible.builtin.fail:
    msg: "{{ carpool_refusals | selectattr('applies') | map(attribute='reason') | join(' ') }}"
  when: carpool_refusals | selectattr('applies') | list | length > 0
  run_once: true
  vars:
    carpool_certificates: "{{ carpool_members | map(attribute='certificate') | select | unique | list }}"
    carpool_refusals:
      - applies: "{{ carpool_is_limited and (carpool_is_new or carpool_is_upgrade) }}"
        reason: A new pool, a new machine alone or another release needs all the machines. Leave out --limit.
      - applies: "{{ carpool_installed | selectattr('version', 'version', carpool_version, '>') | list | length > 0 }}"
        reason: A machine has a later release than {{ carpool_version }}, and an upgraded pool cannot go back.
      - applies: "{{ carpool_members | map(attribute='pool') | unique | list | length > 1 }}"
        reason: >-
          The machines' folders belong to different pools:
          {{ carpool_members | items2dict(key_name='name', value_name='pool') }}.
      - applies: "{{ carpool_certificates | length > 1 and not carpool_secret_from }}"
        reason: The machines have different secrets. Name one that has the newest, with -e carpool_secret_from=NAME.
      - applies: >-
          {{ (not carpool_is_new or carpool_secret_from != '')
             and carpool_source not in carpool_members | selectattr('certificate') | map(attribute='name') }}
        reason: There is no secret to copy on {{ carpool_source }}.
      - applies: "{{ carpool_is_new and carpool_machines | selectattr('has_data') | list | length > 0 }}"
        reason: The nodes' folders exist, but no machine has pool.json. Restore it and secret/ on one of them.
