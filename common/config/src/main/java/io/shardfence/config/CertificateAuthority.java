package io.shardfence.config;

import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A cluster's private CA. All keys are ECDSA P-256. */
record CertificateAuthority(X500Principal name, KeyPair keys) {
    private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
    private static final Duration VALIDITY = Duration.ofDays(3_650);

    /** A machine whose clock is behind must accept a new certificate. */
    private static final Duration BACKDATING = Duration.ofDays(7);

    private static final SecureRandom RANDOM = new SecureRandom();

    static CertificateAuthority create(String clusterId) throws GeneralSecurityException {
        // Some clients select an issuer by its name alone, so two in one ca.crt must differ.
        String unit = Long.toHexString(RANDOM.nextLong());
        return new CertificateAuthority(
                new X500Principal("CN=" + clusterId + ",OU=" + unit + ",O=Shardfence"), createKeys());
    }

    static CertificateAuthority load(Credentials credentials, Path keyPath)
            throws IOException, GeneralSecurityException {
        try (Reader reader = Files.newBufferedReader(keyPath)) {
            if (!(new PEMParser(reader).readObject() instanceof PrivateKeyInfo keyInfo)) {
                throw new IOException(keyPath + " is not a PKCS #8 private key");
            }
            PrivateKey key = new JcaPEMKeyConverter().getPrivateKey(keyInfo);
            for (X509Certificate certificate : credentials.readCertificates(Credentials.CA_CERTIFICATE)) {
                PublicKey publicKey = certificate.getPublicKey();
                if (publicKey instanceof ECPublicKey && isKeyPair(publicKey, key)) {
                    return new CertificateAuthority(certificate.getSubjectX500Principal(), new KeyPair(publicKey, key));
                }
            }
            throw new ConfigException(
                    keyPath + " is not the key of " + credentials.getFile(Credentials.CA_CERTIFICATE));
        }
    }

    private static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey) throws GeneralSecurityException {
        Signature algorithm = Signature.getInstance(SIGNATURE_ALGORITHM);
        algorithm.initSign(privateKey);
        byte[] signature = algorithm.sign();
        algorithm.initVerify(publicKey);
        return algorithm.verify(signature);
    }

    PemPair issueRootCertificate() throws GeneralSecurityException, IOException {
        X509v3CertificateBuilder builder = createBuilder(name, keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        return signCertificate(builder, keys.getPrivate());
    }

    /** Without {@code serverHosts}, the certificate is valid for clients only. */
    PemPair issueCertificate(String subject, List<String> serverHosts) throws GeneralSecurityException, IOException {
        KeyPair subjectKeys = createKeys();
        KeyPurposeId[] purposes = serverHosts.isEmpty()
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
        X509v3CertificateBuilder builder = createBuilder(new X500Principal(subject), subjectKeys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
        if (!serverHosts.isEmpty()) {
            GeneralName[] names = serverHosts.stream()
                    .map(host -> new GeneralName(
                            IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                    .toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
        return signCertificate(builder, subjectKeys.getPrivate());
    }

    @SuppressWarnings("JavaUtilDate") // The builder takes no Instant.
    private X509v3CertificateBuilder createBuilder(X500Principal subject, PublicKey subjectKey)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        name,
                        new BigInteger(127, RANDOM).add(BigInteger.ONE),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        subjectKey)
                .addExtension(Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(subjectKey))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        extensions.createAuthorityKeyIdentifier(keys.getPublic()));
    }

    private PemPair signCertificate(X509v3CertificateBuilder builder, PrivateKey subjectKey)
            throws GeneralSecurityException, IOException {
        try {
            X509Certificate certificate = new JcaX509CertificateConverter()
                    .getCertificate(
                            builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(keys.getPrivate())));
            return new PemPair(
                    formatPem("CERTIFICATE", certificate.getEncoded()),
                    formatPem("PRIVATE KEY", subjectKey.getEncoded()));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static KeyPair createKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    static String formatPem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }

    record PemPair(String certificate, String key) {}
}
