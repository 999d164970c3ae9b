using System;
using System.Linq;
using System.Net.Security;
using System.Text.RegularExpressions;

namespace Decant.Sockets
{
    /// <summary>
    /// Trust in particular certificates. Trust in a private authority would need X509Chain, and Mono's can't check
    /// ECDSA signatures, which are the kind that the `decant` command makes.
    /// </summary>
    internal static class Pins
    {
        /// <summary>Accepts just the certificates in this PEM text. TLS itself checks that the door has the key.</summary>
        public static RemoteCertificateValidationCallback From(string pem)
        {
            var pinned = Regex.Matches(pem, "-----BEGIN CERTIFICATE-----([^-]+)-----END").Cast<Match>()
                .Select(match => Convert.FromBase64String(match.Groups[1].Value))
                .ToList();
            if (pinned.Count == 0) throw new ArgumentException("PinnedCertificates must be certificates as PEM text");
            return (sender, shown, chain, errors) =>
                shown != null && pinned.Exists(certificate => certificate.SequenceEqual(shown.GetRawCertData()));
        }
    }
}
