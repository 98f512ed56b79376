# A device that knew only RSA could not connect, and nothing said why

Some plugs' firmware has one cipher, `ECDHE-RSA-AES128-GCM-SHA256`. A node had only an ECDSA certificate. The failure was logged at debug level, without its cause, and so was that of a device with TLS off.

| option | outcome |
| --- | --- |
| RSA for everyone | Signing with it is many times dearer, and handshakes are what limits [a fleet's reconnection](../decisions/mqtt.md). |
| An option for `init` | The user must first know what is wrong, and the whole fleet pays. |
| Both keys in one key manager | Not tried. It would leave the choice to whichever TLS provider is loaded. |
| **A second certificate, chosen by the ClientHello's suites** | Chosen. Only a client that offers neither TLS 1.3 nor ECDSA with AES-GCM is shown it. |

The authority is still ECDSA, so a device that cannot check that signature must pin the key, or have an authority of the user's own.

Each cause of a failed handshake now gets a warning a minute. Netty's message for bytes that are not TLS may quote them, and an MQTT CONNECT holds the token, so that one is replaced. A connection that just closes is not logged.

**Cost.** `init` makes an RSA key for each host, and each hello is looked at once more. Neither was measured.
