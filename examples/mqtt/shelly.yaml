# Shelly plugs, relays and meters, with their default topics. Enable MQTT in each one's settings, with the server NODE:7403.
streams:
  shelly:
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
    mqtt:
      # The second generation and later send what has changed, which is not always the power:
      # {"method": "NotifyStatus", "params": {"ts": 1800000000.25, "switch:0": {"id": 0, "apower": 41.5}}}
      - topic: "{device}/events/rpc"
        when: /params/switch:*/apower
        json: {ts: /params/ts, channel: "*", power: "/params/switch:*/apower"}
      # Meters with no relay, covers and dimmers have other members. A message is read by the first mapping that fits.
      - topic: "{device}/events/rpc"
        when: /params/pm1:*/apower
        json: {ts: /params/ts, channel: "*", power: "/params/pm1:*/apower"}
      - topic: "{device}/events/rpc"
        when: /params/cover:*/apower
        json: {ts: /params/ts, channel: "*", power: "/params/cover:*/apower"}
      - topic: "{device}/events/rpc"
        when: /params/light:*/apower
        json: {ts: /params/ts, channel: "*", power: "/params/light:*/apower"}
      # Energy meters: the sum of three phases, or each clamp.
      - topic: "{device}/events/rpc"
        when: /params/em:*/total_act_power
        json: {ts: /params/ts, channel: "*", power: "/params/em:*/total_act_power"}
      - topic: "{device}/events/rpc"
        when: /params/em1:*/act_power
        json: {ts: /params/ts, channel: "*", power: "/params/em1:*/act_power"}
      # The first generation sends a bare number, with no time. Below QoS 2, one that is sent again may count again.
      - topic: shellies/{device}/relay/{channel}/power
        csv: [power]
        time: arrival
      - topic: shellies/{device}/emeter/{channel}/power
        csv: [power]
        time: arrival
      # Statuses. No message has /none, so this says that they are no readings, and need not be kept for a day.
      - {topic: "shellies/#", when: /none}
      - {topic: +/online, when: /none}
      - {topic: "+/status/#", when: /none}
tasks:
  shelly_power:
    sql: |
      SELECT device, channel, AVG(power) AS watts, COUNT(*) AS readings
      FROM HOP(TABLE shelly, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' MINUTE)
      GROUP BY window_end, device, channel
    contract: {quality: exact, ceiling: 21s}
