# Plugs that run Tasmota, with its default topics. In each one's console:
#   Backlog MqttHost NODE; MqttPort 7403; MqttKeepAlive 5; TelePeriod 10; SetOption52 1
# SetOption52 adds the offset to the plug's times. Without it, time_zone must be the plug's own.
streams:
  tasmota:
    columns:
      ts: TIMESTAMP
      device: VARCHAR
      channel: BIGINT
      power: DECIMAL(9,3)
    time: ts
    key: [device, channel]
    # A sender with a keep-alive of 5 s leaves a silent node within this. For a longer one, allow twice that and 10 s.
    lateness: 20s
    # Waits for the backlog of a longer failure.
    outage: {below: 0.5, lateness: 2m}
    time_zone: UTC
    mqtt:
      # {"Time": "...", "ENERGY": {"Power": [41, 0]}}, from a meter with several channels
      - topic: tele/{device}/SENSOR
        when: /ENERGY/Power/*
        json: {ts: /Time, channel: "*", power: /ENERGY/Power/*}
      # {"Time": "...", "ENERGY": {"Power": 41}}
      - topic: tele/{device}/SENSOR
        when: /ENERGY/Power
        json: {ts: /Time, power: /ENERGY/Power}
        set: {channel: 0}
tasks:
  tasmota_power:
    sql: |
      SELECT device, channel, AVG(power) AS watts, COUNT(*) AS readings
      FROM HOP(TABLE tasmota, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' MINUTE)
      GROUP BY window_end, device, channel
    contract: {quality: exact, ceiling: 21s}
