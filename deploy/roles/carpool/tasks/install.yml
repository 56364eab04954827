- name: Make the user
  ansible.builtin.user:
    name: "{{ carpool_user }}"
    system: true
    create_home: false

- name: See whether the release is here
  ansible.builtin.stat:
    path: "{{ carpool_home }}"
  register: carpool_unpacked

- name: Unpack the release
  when: not carpool_unpacked.stat.exists and not ansible_check_mode
  block:
    - name: Make a folder for it
      ansible.builtin.file:
        path: "{{ carpool_home }}.new"
        state: directory
        mode: "0755"
    - name: Copy and unpack the archive
      ansible.builtin.unarchive:
        src: "{{ carpool_release }}"
        dest: "{{ carpool_home }}.new"
        extra_opts: [--strip-components=1]
    - name: Give the folder its name, now that it is whole
      ansible.builtin.shell: sync --file-system {{ carpool_home }}.new && mv -T {{ carpool_home }}.new {{ carpool_home }}
      changed_when: true

# Here and below, root's own umask might hide the files from the pool's user.
- name: Try Java, and prepare Spark's classes for it
  ansible.builtin.shell: umask 022 && {{ carpool_home }}/carpool --version
  environment: "{{ carpool_variables }}"
  when: carpool_unpacked.stat.exists or not ansible_check_mode
  changed_when: false

# A night that still runs is kept however many come after it. If no machine has a running node, nothing runs.
- name: Ask the pool what it is running
  ansible.builtin.command: /opt/carpool/carpool history --last 1000000 --json
  environment: "{{ carpool_variables }}"
  become: true
  become_user: "{{ carpool_user }}"
  when: carpool_is_upgrade and not carpool_interrupt_jobs | bool and inventory_hostname == carpool_asked
  vars:
    carpool_asked: "{{ carpool_installed | selectattr('has_running_node') | map(attribute='name') | first | default('') }}"
  register: carpool_history
  changed_when: false
  check_mode: false
  failed_when: false

- name: Refuse to upgrade if that is not known
  ansible.builtin.fail:
    msg: >-
      Some nodes run, but the pool does not say whether jobs do: {{ carpool_history.stderr | default(carpool_history.msg) }}
      Try again, or give -e carpool_interrupt_jobs=true.
  when: carpool_history.rc | default(0) != 0

- name: Refuse to upgrade while jobs run
  ansible.builtin.fail:
    msg: >-
      These nights are running: {{ carpool_running | join(', ') }}. Wait for them, or give -e carpool_interrupt_jobs=true.
  when: carpool_history.rc | default(1) == 0 and carpool_running | length > 0
  vars:
    carpool_running: >-
      {{ (carpool_history.stdout | from_json).nights | selectattr('state', 'in', ['running', 'taken over'])
         | map(attribute='id') | list }}

- name: Install PySpark
  when: carpool_python != ''
  block:
    - name: Make a Python environment
      ansible.builtin.shell:
        cmd: umask 022 && {{ carpool_python | quote }} -m venv /opt/carpool-python
        creates: /opt/carpool-python/bin/pip
    - name: Install the packages
      ansible.builtin.shell: >-
        umask 022 && /opt/carpool-python/bin/pip install 'pyspark[connect]=={{ carpool_spark }}'
        {{ carpool_python_packages | map('quote') | join(' ') }}
      register: carpool_pip
      changed_when: "'Successfully installed' in carpool_pip.stdout"
    - name: Make that environment the jobs' default
      ansible.builtin.copy:
        content: "/opt/carpool-python\n"
        dest: "{{ carpool_home }}/python-environment"
        mode: "0644"
      when: carpool_unpacked.stat.exists or not ansible_check_mode

- name: Let shells find the command and the pool
  ansible.builtin.copy:
    content: "export PATH=$PATH:/opt/carpool CARPOOL_DIR=${CARPOOL_DIR:-{{ carpool_dir | quote }}}\n"
    dest: /etc/profile.d/carpool.sh
    mode: "0644"
