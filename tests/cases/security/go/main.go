// A caller without a token. It completes the TLS handshake, and then sends only valid records that carry no data:
// thirty empty ones and a key update, over and over. TLS libraries limit each kind, but not the two in turn.
//
//	go-security ADDRESS AUTHORITY SECONDS MEGABYTES_PER_SECOND
package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"hash"
	"net"
	"os"
	"strconv"
	"strings"
	"time"
)

const emptyInARow, rowsInAPiece, workers = 30, 200, 3

// What a record holds, with its true type at the end.
var empty, keyUpdate = []byte{23}, []byte{24, 0, 0, 1, 0, 22}

type suite struct {
	hash     func() hash.Hash
	keyBytes int
}

// expand is TLS 1.3's HKDF-Expand-Label, for one block.
func (s suite) expand(secret []byte, label string, length int) []byte {
	mac := hmac.New(s.hash, secret)
	mac.Write(append(append([]byte{0, byte(length), byte(6 + len(label))}, "tls13 "+label...), 0, 1))
	return mac.Sum(nil)[:length]
}

func (s suite) sealRow(out, secret []byte) []byte {
	block, _ := aes.NewCipher(s.expand(secret, "key", s.keyBytes))
	aead, _ := cipher.NewGCM(block)
	nonce := s.expand(secret, "iv", 12)
	last := nonce[11]
	for number := 0; number <= emptyInARow; number++ {
		inner := empty
		if number == emptyInARow {
			inner = keyUpdate
		}
		nonce[11] = last ^ byte(number)
		header := append(out, 23, 3, 3, 0, byte(len(inner)+16))
		out = aead.Seal(header, nonce, inner, header[len(out):])
	}
	return out
}

func main() {
	seconds, _ := strconv.ParseFloat(os.Args[3], 64)
	rate, _ := strconv.ParseFloat(os.Args[4], 64)
	authority, _ := os.ReadFile(os.Args[2])
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	socket, err := net.Dial("tcp", os.Args[1])
	if err != nil {
		panic(err)
	}
	var keys bytes.Buffer
	config := &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", KeyLogWriter: &keys, MinVersion: tls.VersionTLS13}
	client := tls.Client(socket, config)
	if err := client.Handshake(); err != nil {
		panic(err)
	}
	s, isKnown := map[uint16]suite{
		tls.TLS_AES_128_GCM_SHA256: {sha256.New, 16},
		tls.TLS_AES_256_GCM_SHA384: {sha512.New384, 32},
	}[client.ConnectionState().CipherSuite]
	if !isKnown {
		panic("the handshake did not choose AES")
	}
	secret, _ := hex.DecodeString(strings.Fields(strings.Split(keys.String(), "CLIENT_TRAFFIC_SECRET_0")[1])[1])

	// Each key follows from the last, but the records can be sealed side by side.
	pieces := make(chan chan []byte, 2000)
	busy := make(chan bool, workers)
	go func() {
		for {
			secrets := make([][]byte, rowsInAPiece)
			for n := range secrets {
				secrets[n], secret = secret, s.expand(secret, "traffic upd", len(secret))
			}
			piece := make(chan []byte, 1)
			pieces <- piece
			busy <- true
			go func() {
				out := make([]byte, 0, rowsInAPiece*(emptyInARow+1)*27)
				for _, secret := range secrets {
					out = s.sealRow(out, secret)
				}
				piece <- out
				<-busy
			}()
		}
	}()
	time.Sleep(2 * time.Second) // A head start, within the five seconds that a caller has.

	began, sent := time.Now(), 0
	socket.SetWriteDeadline(began.Add(time.Duration(seconds * float64(time.Second))))
	for piece := range pieces {
		count, err := socket.Write(<-piece)
		if sent += count; err != nil {
			break
		}
		time.Sleep(time.Until(began.Add(time.Duration(float64(sent) / rate * 1000))))
	}
	took := time.Since(began).Seconds()
	fmt.Printf("%.1f %.1f\n", 2+took, float64(sent)/1e6/took)
}
