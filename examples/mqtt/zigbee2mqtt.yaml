# Plugs behind Zigbee2MQTT, with no / in their names. In its configuration.yaml:
#   mqtt: {server: "mqtt://NODE:7403", keepalive: 5}
#   advanced: {last_seen: ISO_8601}
streams:
  zigbee:
    columns:
      ts: TIMESTAMP
      device: VARCHAR
      power: DECIMAL(9,3)
    time: ts
    key: [device]
    # A sender with a keep-alive of 5 s leaves a silent node within this. For a longer one, allow twice that and 10 s.
    lateness: 20s
    # Waits for the backlog of a longer failure.
    outage: {below: 0.5, lateness: 2m}
    mqtt:
      # {"power": 41.5, "state": "ON", "last_seen": "2027-01-15T08:00:00.250Z"}. Lamps and sensors have no power.
      - topic: zigbee2mqtt/{device}
        when: [/power, /last_seen]
        json: {ts: /last_seen}
      # By default there is no last_seen. Below QoS 2, such a message may count again if it is sent again.
      - topic: zigbee2mqtt/{device}
        when: /power
        time: arrival
tasks:
  zigbee_power:
    sql: |
      SELECT device, AVG(power) AS watts, COUNT(*) AS readings
      FROM HOP(TABLE zigbee, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' MINUTE)
      GROUP BY window_end, device
    contract: {quality: exact, ceiling: 21s}
