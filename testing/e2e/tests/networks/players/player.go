// A plain client on Go's TLS and gorilla/websocket. See players.rs for what it must do.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/gorilla/websocket"
)

const bulkBytes = 20000

type object = map[string]interface{}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func connect(url, authority, version string) *websocket.Conn {
	pem, err := os.ReadFile(authority)
	check(err)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(pem)
	config.MinVersion = map[string]uint16{"1.2": tls.VersionTLS12, "1.3": tls.VersionTLS13}[version]
	config.MaxVersion = config.MinVersion
	socket, _, err := (&websocket.Dialer{TLSClientConfig: config}).Dial(url, nil)
	check(err)
	return socket
}

// Plays one round, and returns how often the connection moved in it.
func play(socket *websocket.Conn, round int) (moves int) {
	check(socket.WriteJSON(object{"type": "ask", "channel": 0, "name": "add", "body": strings.Repeat("x", bulkBytes)}))
	check(socket.WriteJSON(object{"type": "tell", "channel": 1, "name": "order", "body": object{"Shout": bulkBytes}}))
	check(socket.SetReadDeadline(time.Now().Add(30 * time.Second)))
	for awaited := 2; awaited > 0; {
		var frame struct {
			Type, Reason string
			Body         json.RawMessage
		}
		check(socket.ReadJSON(&frame))
		var number int
		switch frame.Type {
		case "answer":
			check(json.Unmarshal(frame.Body, &number))
		case "push":
			var noise struct {
				Number int
				Text   string
			}
			check(json.Unmarshal(frame.Body, &noise))
			if len(noise.Text) == bulkBytes {
				number = noise.Number
			}
		case "moved":
			moves++
			continue
		case "failed", "closed", "error":
			log.Fatal(frame.Reason)
		default:
			continue
		}
		if number != round {
			log.Fatalf("the %s of round %d has number %d", frame.Type, round, number)
		}
		awaited--
	}
	return moves
}

func main() {
	url, authority, version, token, name := os.Args[1], os.Args[2], os.Args[3], os.Args[4], os.Args[5]
	socket := connect(url, authority, version)
	check(socket.WriteJSON(object{"type": "hello", "token": token}))
	check(socket.WriteJSON(object{"type": "join", "channel": 0, "actor": "counter/" + name}))
	check(socket.WriteJSON(object{"type": "join", "channel": 1, "actor": "puppet/" + name}))
	moves := play(socket, 1)
	fmt.Println("ready")
	stop := make(chan bool, 1)
	go func() {
		io.Copy(io.Discard, os.Stdin)
		stop <- true
	}()
	for round, last := 2, false; !last; round++ {
		last = len(stop) > 0
		moves += play(socket, round)
	}
	fmt.Println(moves)
}
