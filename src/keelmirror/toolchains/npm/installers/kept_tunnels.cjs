// For an install by Yarn. Behind a proxy it opens a tunnel for each request, and the TLS handshakes
// take longer than the rest of its downloading. Here its tunnels to the agent are kept for the next.
'use strict'

const http = require('http')
const https = require('https')
const tls = require('tls')

const { env } = process
const proxy = new URL(env.KEEL_PROXY || 'http://none')

// What Yarn starts gets the user's own options, unless that is the project's own Yarn.
if ('KEEL_OWN_NODE_OPTIONS' in env && (!env.KEEL_YARN_HANDS_OVER || env.YARN_IGNORE_PATH)) {
  env.NODE_OPTIONS = env.KEEL_OWN_NODE_OPTIONS
  if (!env.NODE_OPTIONS) delete env.NODE_OPTIONS
  delete env.KEEL_OWN_NODE_OPTIONS
  delete env.KEEL_YARN_HANDS_OVER
}

const tunnels = new https.Agent({ keepAlive: true })
tunnels.createConnection = (options, done) => {
  const path = `${options.host.includes(':') ? `[${options.host}]` : options.host}:${options.port}`
  const { hostname: host, port } = proxy
  http.request({ host, port, path, method: 'CONNECT', headers: { host: path }, agent: false })
    .on('connect', ({ statusCode, statusMessage }, socket) => {
      if (statusCode === 200) return done(null, tls.connect({ ...options, socket }))
      socket.destroy()
      done(new Error(`tunneling socket could not be established: ${statusMessage}`))
    })
    .on('error', done)
    .end()
}

// Yarn 1's library for tunnels has the first name, and its successors' has either.
const leadsToKeel = ({ proxyOptions, proxy: named }) => {
  const { hostname, host, port } = proxyOptions || named || {}
  return (hostname || host) === proxy.hostname && String(port) === proxy.port
}
const isOurs = it => it && it.method === 'GET' && it.agent && leadsToKeel(it.agent)

const { request } = https
https.request = (...given) => request(...given.map(it => (isOurs(it) ? { ...it, agent: tunnels } : it)))
